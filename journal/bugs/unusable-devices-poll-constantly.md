# Devices that no job could use checked in every 0.27 s

Status: fixed

An independent tester (a model) measured 370 to 712 check-ins a second from 200 devices, at a job that targeted 1% of them and at a stopped entry job.

Steering shortens the period until the job has enough candidates, and is off in a stopped job. Excluded devices add nothing to the supply, but were given that period.

Each aggregator now spaces the returns of a job's excluded devices 0.1 s apart, up to a delay of 15 minutes. A constant delay would be too long for a small
fleet or too short for a large one. The cost is that a large fleet needs up to 19 minutes to notice a wider targeting.

`test_devices_that_no_job_can_use_return_rarely` covers targeting, and stopped and finished entry jobs.
