# A viewer reads each pseudonym's direction class

Status: fixed

A comparison of the documents with the promises found it. The class can suggest a dialect, although a pseudonym is valid for one round only.

**Failed attempt.** Requiring the trainer role for manifests hid the class, but a viewer's `get_manifest` then got `forbidden`.
The manual of 0.5.0 promises viewers the manifests, so this would break their programs, and `job strata`.

**Why no compatible fix exists.** Those programs check a manifest's digest, so a viewer cannot get a redacted one, and they read each update's documented `weight`.
The weight discloses the dialect without the field. In the fleet of `tests/unit/core/weighting/test_direction_classes.py`, one threshold on it identified the dialect of 998 of 1,000 devices.

**Fix.** Manifests need the trainer role after all, and the changelog says so. `job metrics` read manifests too, so it now reads a route with only their metrics.

The tests are `test_viewer_cannot_read_direction_classes` and `test_viewer_reads_models_and_metrics_but_nothing_per_device`.
