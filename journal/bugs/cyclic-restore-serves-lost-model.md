# With mutual releases, a restore kept a release whose model could not be restored

Status: fixed

An independent tester (a model) damaged the saved manifest of the source's last, released version. The releasing job was restored, and served a model whose download got 503.
It was a regression of the fix in `mutual-releases-prevent-restore.md`.

**Cause.** The check of a source that is restored later read only the model, but the source's restore also omits a last version without its manifest.

**Fix.** Both use `_remove_damaged_versions`, so the restore is refused without `--withdraw-missing-releases`.

**Cost.** A restore also reads the last model and manifest of each source.

**Test.** `test_cyclic_release_of_a_version_without_its_manifest_is_refused` in `tests/integration/cluster/backup/test_restore_conditions.py`.
