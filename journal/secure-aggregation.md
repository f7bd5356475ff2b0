# Secure aggregation: masks from seeds, held by two pairs

## Problem

An aggregator receives each phone's delta, and an embedding row changes only if the phone typed its
word. `tests/integration/key_holder/test_word_recovery.py` reads the words of its own phone from a default upload
by sorting the row norms. Differential privacy does not help, because the leader adds its noise later.

The goal: all aggregators and coordinators, together with any one key holder, learn no single update or
metric, and any one key holder may fail without losing the round. A phone sends one message and may vanish.

## The construction

The phone adds two masks to its integer update, each expanded from a fresh seed. It encrypts seed 0 to
holders 0 and 1, and seed 1 to holders 2 and 3. After the seal, the holders release the sum of the masks of
one list of updates. This is the sharing step of Prio3 in the VDAF draft, where each helper's share is a
seed, without its proofs and modulo a power of two. As in DAP, shares travel in HPKE base mode, bound to
the task, the report and the recipient, and a minimum batch size is enforced by those who hold the shares.
The combination, the checksum and the retry rule are ours, and **no outside review has been done**.

The figures in this table come from a prototype that preceded the implementation, and most are calculated.

| Option | Why it lost |
|---|---|
| Pairwise masks (SecAgg) | Four exchanges with every phone, and 8.6 million masks to rebuild for dropouts |
| Flower's SecAgg+ | Four exchanges; 1.1 s and 16.8 MB per phone, measured |
| Flamingo | One message, but about 37,000 pairwise seeds to recover in each round |
| DAP with Prio3SumVec | Both servers must be up, and a report with proofs has 134 MB |
| Norm proofs (PINE) | They need words of 32 bits: 2.8 MB for a third of the model, against a limit of 2.2 MB |
| Lattice schemes (Willow, OPA) | No maintained library, so we would write the cryptography ourselves |
| Trusted hardware | Needs hardware and attestation that a deployment may not have |
| Three holders, each with two of three seeds | Two majorities may share only the faulty holder, who then endorses two lists that differ by one phone |

With four holders, any two sets of three share two, of whom one is honest. Any three also have both seeds.

## Decisions

**One sum per slice, and no groups.** The prototype summed 15 groups of about 240 phones and discarded a group
that decoded to garbage. A receipt then no longer implied inclusion, and small sums reveal more. Now a
garbage sum abandons the attempt. Only a phone that masks garbage *correctly* can cause that, since the SDK, and not the app's
training function, checks, clips and encodes the delta.

**Slices are chosen by the server.** Sampling rows by their norm, as plain uploads do, would send the typed words as indices.

**The aggregator's sum is unchanged.** Masked words are integers, so the exact int64 sum, its checkpoints and its
failover work on them as they are. The reduction modulo 2^bits happens once, at the end.

**A linear checksum, verified before an update is added.** One wrong mask would make the whole sum uniform, with no way to
find its sender. The phone appends 64 weighted sums of its words, and masks them too. Each holder returns the residual of its mask, and the
residuals must add up to that of the upload. A residual is uniform, because the mask's last 64 words serve nothing else. The coefficients
are odd, so any change of one word is detected. Two flips of the top bit in one of the 64 columns cancel; TLS covers the transfer. The checksum proves nothing about the values.

**Seed commitments in the signed header.** Without them, a phone could send different seeds to the two holders of a pair, and the
sum would depend on which one answered. The endorsement covers the commitments through one digest, so a manifest needs 32 bytes for them and not 64 per update.

**A CRC-32 over the envelopes.** It was missing at first. An envelope for a holder that is down is opened only at the seal,
when the update is already in the sum.

**The token is inside each envelope.** One copy beside the envelopes would save 1 kB per entry, but checkpoints would then hold bearer tokens and
device IDs. The token is signed with a key that no aggregator has, and names the device's key (RFC 7800), which signs the report.
So a token that an aggregator has seen does not let it invent a report.

**The plan is JSON text inside the descriptor.** Three languages must hash equal bytes, and they format floats differently.
A holder binds each attempt key to one descriptor, so the servers cannot give one phone another scale or clip norm than the others.

**Shared randomness is AES-CTR, and words are byte planes.** Both exist, or take a few lines, in Kotlin and JavaScript.
`testkit/reference/reports.py` implements the protocol page and RFC 9180 a second time, and writes the test vectors.

## Retries: a wrong first rule

If a sealed attempt is released and then retried on the same base, a phone sends nearly the same delta twice. Two
lists that differ by one phone then reveal it.

1. *Never report twice on one base.* Safe, but one attempt that misses its quorum stalls a small fleet for good.
2. *Each holder signs how many lists it has endorsed for the base, and the phone reports again if the highest count has not risen.* This was the plan, and it is
   wrong. A faulty holder states 1,000 both times. Even honest counts go from (1, 0, 0, 0) to (1, 1, 1, 1).
3. *Report again if no holder's count has risen.* Still wrong: the servers can show the phone the later keys first.
4. **Report again only if every holder states the count that it stated before.** A holder endorses only while its count equals the one in the
   attempt's key, and then increments it durably. Two released lists share an honest endorser, whose two keys must therefore differ.

`test_no_schedule_puts_a_device_into_two_endorsed_lists` draws 1,500 schedules. It fails under rules 2 and 3, and passes under rule 4.

The descriptor first had an evaluation ID, so that scores would count apart from deltas. It was removed when secure jobs refused evaluations.

## Cost

CPU time on a busy machine, median of 30 calls, for 2,084,864 parameters. A plain int4 upload takes 12 ms to encode.
[The encoding](secure-encoding.md) has its own entry.

| 16 bits | 4 slices | Dense |
|---|---|---|
| Upload | 1,423,328 bytes | 4,175,840 bytes |
| Phone: clip, rotate and round | 12.1 ms | 23.3 ms |
| Phone: verify four keys (done twice) | 0.6 ms | 0.6 ms |
| Phone: sign, encrypt, mask and pack | 2.3 ms | 5.8 ms |
| Aggregator: parse and checksum | 0.33 ms | 1.0 ms |
| Holder: decrypt, mask and checksum, without signatures | 0.52 ms | 1.3 ms |

## What the servers can read

The test has 40 phones with 20 of 512 words each, and guesses the 20 embedding rows that changed most. Chance gives 0.8.

| Input | Words of the first phone |
|---|---|
| Its plain upload | 20 |
| Its masked upload, alone or without one holder's mask | 0 or 1 |
| Its masked upload, without both masks | 20 |
| The sum of all 40 | 4 |

I first searched the aggregators' directories for the masked words, to show that the search works, and found nothing: checkpoints exist only in memory.
The test therefore uses the recorded upload for them.

## What remains visible

- **The sum.** A word that only one phone typed shows in it, without the phone's name. The test has six such words, and their rows are at least 11 times as large as any untyped row.
- **Weights**, and so example counts, and who took part.
- **An abort's cause.** It tells whether one delta passed the round's outlier limits. Without it, a fleet whose norms rise could not make the limits relax.
- **What servers that deviate can craft.** The descriptor does not bind the downloaded file, because honest phones get different copies, nor the training settings.
  A learning rate of 0 for all phones but one isolates that one, as does a model without gradients. Binding the settings alone would close nothing. Binding both needs one file per round, and was not built.
  Servers can also publish an unchanged model as a new version, which resets the retry rule.
  [The review](secure-aggregation-review.md) later bound the settings, and found further ways.
