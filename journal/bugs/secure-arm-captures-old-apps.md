# Apps that cannot mask were routed to a secure job

Status: fixed

An independent tester (a model) added a secure routed job to a fleet of 0.4.0 apps. They were routed to it and rejected, so they neither trained
nor evaluated the entry job. Routing now leaves them with the entry job, as it does apps that cannot be routed. 
Another tester found the same for apps of 0.5.0, which can mask, but not the exact values of averaged tensors. They now stay with the entry job too.

The tests are `tests/unit/aggregator/test_secure_routing.py` and `test_old_masking_app_stays_with_the_entry_job`.
