# A job that 0.6.0 created from a new Keras file trained swapped layers

Status: fixed

An independent tester (a model) read this in the code, and a developer (a model) reproduced it without a cluster. An app with the other order of operands loaded the job's training copy with an error of 1.39, and its release with none.

**Cause.** The copies of a format 6 job omit the [layer record](keras-operand-order-swaps-weights.md), because nodes of 0.6.0 must derive equal bytes. A copy without it looks like a file of 0.6.0, which loads by order.

**Fix.** An upgraded coordinator already creates no job before every node is upgraded. The operator's client now refuses such a file while a live node has an earlier format, which covers the coordinators of 0.6.0.

**Rejected.** An app that refuses every copy without a record would also refuse the files of 0.6.0 on servers of 0.6.0.

**Cost and limits.** With such a file, `job create` makes one more request, and must wait for the end of an upgrade. No new code runs if the command and the coordinator are both of 0.6.0, so the changelog says not to give them such a file.

**Test.** `test_no_job_is_created_whose_copies_would_lack_the_record` in `tests/unit/client/test_client_layer_names.py`.
