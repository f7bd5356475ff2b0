# An old copy of the cluster directory brings back retired secrets

Status: open

An independent tester (a model) found it by reading, and the test confirms it. With `secrets/` from before a rotation, a command for another secret overwrites
each node's current key with the retired one. Running nodes load it, and refuse tokens of the current key. The old copy of a whole directory does the same once its files are copied to the hosts.

`copy_secrets_to_nodes` writes every secret, and nothing records which of two values is newer. Comparing with the nodes' directories does not help: they
differ after every interrupted command too, and agree in an old copy of the whole directory.

A fix exists and was not tried: a serial number per secret, with nodes that refuse a lower one. That changes the files, and the documented ways to replace a secret by hand.

Test: `tests/integration/test_old_cluster_directory.py`.
