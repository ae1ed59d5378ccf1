# Chromosomes
