# A private job could not evaluate the file that it was created from

Status: fixed

An independent tester (a model) found this regression of [the removal of views](shared-storage-tie-breaks-private-job.md). Two PyTorch parameters shared memory.
The private job then refused that file, and a plain job's version of it, with "only one of the two has the tensor". The plain job refused the private one's versions too.

**Cause.** Only a private job's model omits the views, and the check of another job's version compared the tensor names alone.

**Fix.** One model may lack a tensor that is recorded as the view of a tensor that both have. That counts as a difference of shapes: an evaluation accepts it, and a release needs a gate.

The tester proposed to ignore views altogether, and its script expects `release create plain --from private --skip-gate` to pass. It still fails there, with the remedy.
An app of 0.6.0, or a runtime without the tie, needs every name of the plain job, and would get a release that it cannot load. A gate shows whether such apps exist.

**Cost.** None. Like any release with other shapes, such a one does not reach an app that omits a targeted value.

**Test.** `tests/integration/coordinator/releases/test_shared_memory_models.py` has the comparison, the refusal and the gated release.
