# Saved tables and the matrix of a panel
