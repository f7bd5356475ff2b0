"""Leader election, the round driver, publication and the operator API."""
