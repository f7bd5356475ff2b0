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

## A release stores its route

0.6.0 read the route from the job's present `[targeting]`, and ordered two jobs by their releases' wall clock. Testers found six ways in which a phone
changed its model without a release command, or kept it after one. All came from deriving a fact that the release command knew.

| Option | Verdict |
|---|---|
| Refuse a change of targeting once a job has a release | An experiment and a successor both need to narrow the job. Not built. |
| One release table in the entry job | Every language's release would write one record, which routes already overflow. Not built. |
| Store `route` and `rank` in the release | Chosen. A read uses nothing else of a job but its salt. |

A phone takes each job's newest release that targets it and whose route matches, and then the most specific and latest of those. I first ranked all releases of all jobs
together, on paper. A job's release for `en-GB` would then outlive its own later one for `en`.

A job's history can now have several audiences, so two things followed. A `remaining` release can be withdrawn, and a 17th release is refused
if devices get all 16. Before, the oldest audience silently lost its model.

**Numbers.** The rule that served an earlier release under the newest number is deleted. The modulus already gave every release its own rising number.
Apps need no update, since every client sends `highest_release`. One that omits it cannot follow a return to an earlier release, because no stateless reply could tell it.

**The upgrade** stores what 0.6.0 derived, so it changes no phone's model, and until then a read derives the same, and a change of such a route is refused. A node of 0.6.0 that rewrites a release
drops the new fields, and they are derived again. Only `replaced_ranks` cannot be, so such a release waits for the last node. Recovering a narrowed route from the release's own
`targeting` was rejected: it lacks the arm, and the upgrade would move phones.

**Arms.** A stopped arm kept its phones for good. Letting `job stop` end its release would break the invariant, and letting every later release of the entry job win would end
a running experiment. So the entry job's release names the releases of the arms that were finished when it was created (see "A replacement is inherited"). One rank as a threshold was not enough for a stopped arm beside an older running one.

| A withdrawal, when another job serves the same files | Verdict |
|---|---|
| Withdraw them there too | 24 languages can start from one model, and it can be bad for one. |
| Let reads skip files that any job has withdrawn | The model would return once that entry leaves the history. |
| Refuse in both jobs | Neither could ever withdraw. |
| Refuse if the other release has priority for the same conditions | Chosen. |

**A read's cost.** With 24 routes of 16 releases, `route_release` took 27 µs before, and 121 µs when it listed every job's routes in each read. With those cached per record, it takes 58 µs.
With 255 routes the times are 171, 1,179 and 469 µs. Each is the best of five runs on busy cores.

**The check.** `testkit/release_machine.py` runs random commands against a reference of 20 lines, with the documented app as the phone. CI runs 6 seeds on the virtual clock,
and one on each of the stored clusters of d4def0b and deead80c. 120 seeds of 100 steps agreed, and all 6 fail on the previous code.

## A replacement is inherited

The first version stored the IDs of the finished arms, and a read also required the arm's conditions to equal the entry release's. Each release derived its list anew,
and a withdrawal asked only the history's last release. A tester found four wrong models in that: two arms returned, one was never replaced, and one kept withdrawn files.

| Option | Verdict |
|---|---|
| Mark the arm's release as replaced | One command would write many records, and a staged or targeted entry release would take the model from arm phones that it does not reach. Not built. |
| A read consults every entry release that targets the phone | Exact, but the arm returns when the replacing release leaves the history of 16. Not built. The reference does it, since it drops nothing. |
| Store the replaced ranks, and let each later release inherit them | Chosen. A read is one lookup, and compares no conditions. |

Ranks identify releases, because one job can have an arm's release and a language's. Each costs 9 bytes in the entry release, until it is withdrawn or its job is deleted.
Inheritance is slightly wider than the first replacement: a release for app 3.0 replaces an arm, and the next one for all apps replaces it there too, even if it trains again.
The gate and the withdrawal share `is_replaced_in_scope`, which walks the entry releases in a phone's order.

**Which releases.** Replacing every stopped arm would give German phones the English model after an experiment between two German arms. Replacing only arms that are as wide as the entry job
left half of the English phones on an arm for good. So an arm is spared only if routes with its locales serve all percentiles, and the entry job targets further locales.

**Withdrawals that wait for each other.** Comparing ranks in the entry job's case too would let it withdraw files that an older arm keeps. Instead a job waits only for one that
does not wait for it, directly or through others. In a cycle the command succeeds, and names the other job.

**A restore** cannot know of a later withdrawal of a remaining release. Dropping all remaining releases would take good models from phones, and a notice would come after phones had loaded the model.
So it refuses until `--withdraw-release` says which. That includes a backup from before format 7, whose cluster may have been upgraded since.

**The check** now has scripts, experiments, continued arms and swapped entry jobs, and follows each refused withdrawal to the job that it names. Its first reference had copied the product's rule
of equal conditions, so it agreed with the bug. It now compares sets of enumerated phones.
The previous code fails 11 of 20 seeds. Without the inheritance, 2 of 20 fail. With the old rule for scripts none of 20 did, until a step narrowed a language on purpose; then 2 of 6.

A withdrawal skips only its own job's flagged releases, so it first returned phones to a replaced arm's flagged model. It is now refused until that release is withdrawn.

## Three wrong answers of the first design

| Reproduction | Fix | Rejected |
|---|---|---|
| The entry job served a model with loss 1, and the German job's version 0 had loss 3. A model with loss 2 passed its gate and replaced the better one. | The gate also compares with every other job's release that the new one would replace. The coordinator lists them in its reply to the dry run, since a client may not see those jobs. | Replacing the comparison with version 0: it saves one evaluation, but changes what `--evaluation` names. |
| The entry job was restored first, and German phones replaced their model by the English one. | The entry job records which routes have a release. Their devices get a retryable error while that job is absent. | Refusing the restore: a routed job that has released the entry job's version must come second. |
| A routed job was deleted and created again. A phone with its release 1 got the same number for another model, and one with release 2 got `version_behind`. | The offset includes the job's salt. | |

A replaced model with other tensor names is exempt from the gate, because no evaluation accepts it. One with other shapes is not, so the gate refuses if the devices cannot score it.
The list can have a release too many, when only several routes together hide it. A property test compares it with the releases that devices lose.

## A gated release stores whom it omitted

A gate omits the devices with another job's release, and [a withdrawal there gave them the gated model](bugs/withdrawal-serves-unscored-release.md).

| Option | Verdict |
|---|---|
| Refuse the withdrawal | It keeps a harmful model in service. |
| The withdrawing job repeats the entry job's earlier release | Its devices would then be omitted from every later gate. Not built. |
| The withdrawal writes the exclusion into the gated release | A restore and a deletion can end a release too, and each would need that write. Not built. |
| Omitted devices get no model | No release would remain, but a phone would lose a good model for its bundled one. |
| The release stores them, and every read skips it for them | Chosen. It holds however the other release ends. |

An omission is the other release's route, conditions, rollout and own omissions. Anything wider would keep the release from devices that have scored it.
Routes that differ only in their locales are merged, so a language costs a few bytes. Any other route costs about 150, within a release's 12 KiB.

The earlier release is `remaining` from the start, although no device gets it yet. That keeps it in the history, and lets an operator withdraw it.
Only a gate and a withdrawal ask whether the omitted devices still have another release. So a gate compares with it only once devices get it, and a withdrawal is refused if it would return them to a flagged one.
