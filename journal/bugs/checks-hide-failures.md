# Checks that passed although their promise was broken

Status: fixed

An independent reader (a model) found these in the benchmarks and the fault test.

| Check | Now |
|---|---|
| `fairness` exempted eager phones in a steered job | All three groups must pass the test for equal shares |
| `storm` printed `"verified": true` without a version | It needs a verified version |
| The fault test passed if one evaluation had a result | At least half must have one |
| It took the server's planned step count without a limit | The documented limit applies |
| The guarantees had lost later rounds, repeated receipts and SIGTERM | They are stated again |
