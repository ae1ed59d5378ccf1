# The right peak
