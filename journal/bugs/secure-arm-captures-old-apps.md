# Apps that cannot mask were routed to a secure job

Status: fixed

An independent tester (a model) added a secure routed job to a fleet of 0.4.0 apps. They were routed to it and rejected, so they neither trained
nor evaluated the entry job. Routing now leaves them with the entry job, as it does apps that cannot be routed. The test is `tests/unit/test_secure_routing.py`.
