# A viewer reads each pseudonym's direction class

Status: open

A comparison of the documents with the promises found it. The class can suggest a dialect, although a pseudonym is valid for one round only.

Removing the field would hide nothing, because the listed weight is a known multiple of the class's factor. Manifests are addressed by
their digest, so they cannot be redacted. Requiring the trainer role would break `job metrics`, `job strata` and viewers' programs. Nothing was changed.

The test is `test_viewer_cannot_read_direction_classes` in `tests/unit/test_privacy_limits.py`.
