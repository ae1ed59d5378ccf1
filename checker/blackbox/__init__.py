"""Records what thresh's clients see while nodes fail, and holds the record against the promises.

Pure:     workload (reads and true counts), schedule (what will go wrong), promises (the verdict).
Effects:  history, network, nodes, clients, faults, director, commands.
"""
