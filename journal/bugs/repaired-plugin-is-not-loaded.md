# A repaired plugin was not loaded

Status: fixed

An independent tester (a model) installed the repair of a plugin that had raised an exception. Every retry still failed, because the leader kept the
child process, which had imported the old module. An exception now ends that process, at the cost of the plugin's imports in the next attempt.
A plugin that works keeps its process until the coordinator restarts.

The test is `tests/unit/coordinator/test_plugin_reload.py`.
