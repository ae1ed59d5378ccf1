"""Named scenarios against many nodes and gigabases of reads, where `blackbox` has few and little.

command -> scenarios -> stage -> truth, and command -> verdict.
"""
