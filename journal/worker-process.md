# The optimizer runs in a worker process

A step's threads and the loop that commits took the interpreter lock from each other. `python -m experiments.bulk_placement` compares the designs.
