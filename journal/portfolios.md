# One file for all jobs, and the most specific locale

## Problem

Twenty-four languages took 24 `job create` commands and 24 job files that differed in two keys. A mistake in the twentieth left 19 jobs running.
`en-GB` could not stand beside `en`, because the routes of one entry job had to be disjoint and `locales` has no exclusion.

## Who validates

These options were compared by reasoning, and only the last was built.

| Option | Result |
|---|---|
| The command validates alone | It cannot know the privacy floor, the key holders, the plugins or a source's model, so an invalid file could stop halfway. |
| One transaction for all jobs | etcd accepts 1.5 MiB, and a job's record can have 128 KiB. It would also need every model in one request, and a second path through creation. |
| A `dry_run` flag on each existing request | Each job would be checked against today's other jobs instead of the file's. Moving a locale would be refused, and two new jobs with one locale accepted. |
| **One request that plans, and then the existing commands** | The planner calls the commands' own checks, first on the final state and then to find an order. The audit log, idempotency and roles need no new code. |

The command checks the model files itself, with the function that a coordinator uses, so a dry run uploads nothing.
A concurrent command, an outage or a full disk can still stop it halfway. Each step leaves a valid cluster, and a repetition continues.
Two jobs that exchange their locales have no valid order. That is refused, since a hidden third step would send their phones to the entry job.

**An omitted key returns to its default.** Keeping the stored value, as `job update` does, would make the result depend on history, and deleting a line would do nothing.
**The model's key is `initial_model`,** and is not read for an existing job. Comparing it would break the file once the shared base model is replaced for later languages.

## The most specific locale

A phone matches at most three ranges: its language, with its script, and with its region. The router keeps one route per range, sorted by that order, and takes the first match.
Nothing is stored, so no job's record changes when another job comes or goes. An `excluded_locales` key would have needed that.

- Equal ranges, and a route without locales, still conflict. Otherwise a new language would silently leave an experiment on all phones.
- The jobs of one experiment stay disjoint. If `en-GB` took phones from only one arm of `en`, the arms would differ in more than their settings.
- A gate on `en` compares its cohort with a sample of its fleet. That sample omits the phones of `en-GB`, which would otherwise always be underrepresented.

**`es-419` does not cover `es-AR`.** Ranges follow the basic filtering of RFC 4647, which knows no groups of countries. Containment was considered and not built.
A stored job with `es-419` would silently gain phones, and the arms `es-419` and `es-MX` of a running experiment would begin to overlap. `population_shares` uses the same ranges,
so a later change of the territory data would change weights. `es` beside `es-ES` already divides Spanish without it.
