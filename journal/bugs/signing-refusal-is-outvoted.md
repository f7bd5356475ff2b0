# A key holder's refusal after the dry run was outvoted

Status: fixed

A developer (a model) showed it on real key holders. One holder endorsed another job's list of the same model between the dry run and the signing of a nearly equal list.
It refused to sign, and the other three signatures sufficed.

[One refusal bound](holder-restarts-hide-combination.md) only in the dry run. It now binds in both steps, and the coordinator fetches no sums after it.

A round waits for the fourth signature too, for at most 1 s, unless that holder has already timed out in the dry run. A refusal at this point costs a sum, because the others have endorsed the list.

The test is `test_refusal_after_the_dry_run_is_not_outvoted`.
