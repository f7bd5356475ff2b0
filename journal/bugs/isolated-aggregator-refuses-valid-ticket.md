# An aggregator without etcd refused a valid ticket and a valid download

Status: fixed

An independent tester (a model) cut one aggregator off while a job was deleted and created again. It derived its keys from the deleted job's salt, and gave final refusals.

It now reads the job linearizably before it refuses a ticket or a derived file's URL, and answers 503 if it cannot. An invalid ticket or URL therefore costs one shared etcd read.

Test: `tests/state_machine/test_final_refusals.py`.
