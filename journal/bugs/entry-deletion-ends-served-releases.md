# Deleting an entry job ends the releases of its stopped routes

Status: fixed

An independent tester (a model) stopped `de` and deleted `keyboard`. German phones got `unknown_job`. The tester also read that a private job with the freed ID would serve the stopped route's non-private model.

**Cause.** A stopped job had no dependency on its entry job, although reads were still routed to it.

**Fix.** Each route of a release that is not withdrawn is a dependency. The deletion is refused, and the privacy check of routes covers it. A `remaining` release can now be withdrawn, since it would otherwise keep a former entry job for good. In the same family, the job that has the model of a flagged `remaining` release could be deleted, which took that model from its phones; that is refused too.

**Cost.** An entry job's deletion needs the withdrawal of its routes' releases.

**Test.** `test_entry_job_of_a_stopped_route_is_deleted_only_after_the_withdrawal` in `tests/state_machine/test_release_commands.py`.
