# Release routing

**Problem.** A German phone that named `keyboard` trained `keyboard-de`, but read the releases of `keyboard`. Each job numbers its releases from 1,
a device stores one number, and the documented app replaces its model only `if reply.release > saved_number`. So the number must not merely never fall.
It must rise when the route changes, and stay when another language is released, or every phone would download its model 24 times as often.

| Option | Verdict |
|---|---|
| One history in the entry job | 16 German releases would displace the French one, and a gate would compare languages. Not built. |
| The sum of all routes' numbers | It never falls, but a change of locale keeps it, and every release of any language raises it. Not built. |
| One counter for an entry job and its routes | Readable numbers, but a phone at the highest one keeps it when its locale changes. It also needs a write to the entry job in each release, and rules for restores and changed targeting. Not built. |
| The device also sends the identity of its release | Apps that store only `highest_release` would get a new number in every read. Not built. |
| The number identifies the job and its release, modulo 10^10 | Chosen. It needs no write and no further state on either side. |

A routed job adds an offset, a hash of its ID and its salt, to its own number. If that is below the device's `highest_release`, multiples of 10^10 are added.
The entry job's offset is 0, so a device that was never routed sees the numbers that it always did.

The costs: numbers have ten or more digits, so the reply also has `job_release`. A device that omits `highest_release` can see a lower number after a change of route.
53 bits allow 700,000 changes of route per device. Two of one entry job's routes have equal offsets with probability 1e-6, and a device that moves between them then gets `version_behind`
until its new job catches up. That error now needs a number at most 1,000 above the job's last, since any other may be from another route.

## Which route

Training routes end with their job, but a finished German job must keep serving. A route without a model for the device falls through to the next one:
otherwise creating a job for `en-GB`, or an experiment's arm, would take the model from its phones. A stored release of format 5, and a read that declares nothing, are not routed,
so an upgrade changes nothing for installed apps. While a routed job's record is unreadable, its devices get a retryable error and not the entry job's model.

## Three wrong answers of the first design

| Reproduction | Fix | Rejected |
|---|---|---|
| The entry job served a model with loss 1, and the German job's version 0 had loss 3. A model with loss 2 passed its gate and replaced the better one. | The gate also compares with every other job's release that the new one would replace. The coordinator lists them in its reply to the dry run, since a client may not see those jobs. | Replacing the comparison with version 0: it saves one evaluation, but changes what `--evaluation` names. |
| The entry job was restored first, and German phones replaced their model by the English one. | The entry job records which routes have a release. Their devices get a retryable error while that job is absent. | Refusing the restore: a routed job that has released the entry job's version must come second. |
| A routed job was deleted and created again. A phone with its release 1 got the same number for another model, and one with release 2 got `version_behind`. | The offset includes the job's salt. | |

A replaced model with other tensor names is exempt from the gate, because no evaluation accepts it. One with other shapes is not, so the gate refuses if the devices cannot score it.
The list can have a release too many, when only several routes together hide it. A property test compares it with the releases that devices lose.
