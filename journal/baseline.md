# The baseline

The tag `baseline` (6c07568) is the first commit at which the whole system runs. Its data path is
plain aiohttp, with no tuning. Later gains are measured against it.

## Method

An otherwise idle virtual machine: 32 vCPUs of an AMD EPYC (family 25), 125 GiB, Linux 6.18,
Python 3.11.7, OpenSSL 3.0.19. The host has other tenants. After `make install`, the two commands
below ran alternately, three times each, with no warm-up. All traffic is on loopback, without TLS.

## A full-size round: `python -m benchmarks.capacity --rounds 2`

Each round has 6,000 downloads, 3,600 uploads and 600 cut uploads of an 8 MiB float32 model, with 3
coordinators, 8 aggregators and 16 load processes. CPU time and memory include etcd.

| Run | Round 1, s | Round 2, s | Server CPU 1, s | Server CPU 2, s | Peak memory, GB | Verified |
|---|---|---|---|---|---|---|
| 1 | 25.5 | 23.1 | 135.6 | 127.1 | not reported | Round 1 only |
| 2 | 20.4 | 18.6 | 119.9 | 103.3 | 7.72 | Yes |
| 3 | 20.7 | 20.0 | 112.3 | 107.9 | 7.62 | Yes |

In run 1 the vCPUs waited 62 s for the host, against under 1 s in the others. My timeout of 120 s
was too short, and ended that run while it checked round 2 against the float64 reference. The check
takes about 30 s per round, longer than the round.

The median round takes 20.6 s and 116 server CPU-seconds. An earlier prototype moved the same bytes
over bare sockets in 24 to 27 CPU-seconds, on a newer processor, so that ratio is only a guide. The
memory is nearly twice the goal of 4 GB, although only 128 transfers run at once.

## The demo: `rookfl demo --json`

| Run | Wall time, s | Published | Verified | Fewest updates | Accuracy, % |
|---|---|---|---|---|---|
| 1 | 114.6 | 35 | 35 | 3,466 | 0.13 to 56.04 |
| 2 | 109.0 | 35 | 35 | 3,469 | 0.13 to 55.89 |
| 3 | 112.0 | 35 | 35 | 3,477 | 0.13 to 55.77 |

The demo used 1,620 to 1,712 CPU-seconds, phones included. In run 1 the vCPUs waited 75 s.
