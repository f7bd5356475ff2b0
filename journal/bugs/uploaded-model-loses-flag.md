# An uploaded copy of a flagged model loses its flag when the original job is deleted

Status: open

A developer (a model) found it while fixing [the other ways](flagged-model-is-released-without-gate.md). A job created from an exported file can then release it without a gate.

A release searches the existing jobs for a flagged version with the same digest. A deletion stores the flag only in copies that name the job in `[source]`.

A fix exists and was not tried. The deletion could also compare every job's version 0 with its flagged digests. A file uploaded after the deletion
needs a lasting list of flagged digests, which is a new record.

Test: `tests/integration/test_regression_guard.py::test_uploaded_file_keeps_the_flag_of_a_deleted_job`.
