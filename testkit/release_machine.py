"""Random release commands, targeting changes and profile changes, against a reference model.

The phones run the app loop of docs/releases.md. The reference shares no code with the product but
the hash of an experiment's arms. It knows no release number that a phone sees.
"""

import itertools
import re
from collections import Counter
from dataclasses import dataclass, field
from functools import partial

import msgspec

from rookfl.core.records.releases import MAX_RELEASE_COUNT
from rookfl.core.settings.targeting import compute_percentile
from rookfl.protocol.errors import RefusalError

LOCALES = "en-US", "de-DE", "de-CH", "fr-CA", "zh-CN", "zh-TW"
APP_VERSIONS = "1.0", "2.0", "3.0"
_SCRIPTS = {"zh-CN": "zh-hans", "zh-TW": "zh-hant"}
_LOCALE_CONDITIONS = None, None, None, ["de"], ["de"], ["de-CH"], ["de", "fr"], ["zh"], ["zh-Hans"]
_APP_CONDITIONS = {}, {}, {"min_app_version": "2"}, {"max_app_version": "2"}
_ARMS = None, None, [0, 50], [50, 100]
_EXPECTED_REFUSAL = "must be disjoint|is already release|is staged at|has the files|would keep its"


@dataclass
class Phone:
    job_id: str
    device_id: str
    locale: str
    app_version: str
    saved_number: int = 0
    loaded_digest: str | None = None


@dataclass(eq=False)
class ReferenceRelease:
    job_id: str
    digest: str
    # The `[targeting]` tables of the model's job, and of the releasing job.
    conditions: dict
    route: dict
    is_staged: bool = False
    replaced_releases: set = field(default_factory=set)


def meets_conditions(table, phone):
    major = int(phone.app_version[0])
    ranges = {phone.locale.lower(), phone.locale[:2], _SCRIPTS.get(phone.locale, "")}
    return (
        not ranges.isdisjoint(item.lower() for item in table.get("locales") or ranges)
        and major >= float(table.get("min_app_version") or 0)
        and major <= float(table.get("max_app_version") or 9)
    )


def is_on_route(table, phone):
    start, end = table.get("arm") or (0, 100)
    is_in_arm = start <= compute_percentile("rate", phone.device_id) < end
    return table.get("entry_job") == phone.job_id and is_in_arm and meets_conditions(table, phone)


def get_conditions(table):
    return {k: v for k, v in table.items() if v and k not in ("entry_job", "experiment", "arm")}


def list_profiles(table):
    profiles = itertools.product(LOCALES, APP_VERSIONS)
    return {item for item in profiles if meets_conditions(table, Phone("", "", *item))}


def list_routed_devices(table):
    """A device is an entry job, a profile and a percentile. Every arm is a half."""
    percentiles = range(*map(int, table.get("arm") or (0, 100)), 50)
    entry_ids = filter(None, [table.get("entry_job")])
    return set(itertools.product(entry_ids, list_profiles(table), percentiles))


def is_superseded(release, releases):
    return any(
        later.job_id == release.job_id
        and not later.is_staged
        and list_profiles(later.conditions) >= list_profiles(release.conditions)
        and list_routed_devices(later.route) >= list_routed_devices(release.route)
        for later in releases[releases.index(release) + 1 :]
    )


def is_replaceable(route, entry_table, releases):
    """A finished job keeps its phones only if it serves a language or an app of its own."""
    if not route.get("arm"):
        return list_profiles(route) >= list_profiles(entry_table)
    language = list_profiles({"locales": route.get("locales")})
    served_percentiles = {
        percentile
        for item in releases
        if item.route.get("locales")
        and list_profiles({"locales": item.route["locales"]}) >= language
        and not is_superseded(item, releases)
        for entry_id, _, percentile in list_routed_devices(item.route)
        if entry_id == route["entry_job"]
    }
    return language >= list_profiles(entry_table) or served_percentiles != {0, 50}


def select_release(releases, phone):
    """The reference model. `releases` has those that are not withdrawn, oldest first."""
    own, routed, replaced = None, {}, set()
    for index, release in enumerate(releases):
        if not meets_conditions(release.conditions, phone):
            continue
        if release.job_id == phone.job_id:
            own, replaced = release, replaced | release.replaced_releases
        elif is_on_route(release.route, phone):
            locales = [item.lower() for item in release.route.get("locales") or ()]
            is_specific = not {phone.locale.lower(), _SCRIPTS.get(phone.locale)}.isdisjoint(locales)
            routed[release.job_id] = bool(locales) + is_specific, index, release
    candidates = [item for item in routed.values() if item[2] not in replaced]
    return max(candidates)[2] if candidates else own


def list_possible_digests(releases, phone):
    """The reference does not know which phones a staged rollout includes."""
    choices = [(item, None) if item.is_staged else (item,) for item in releases]
    selected = (select_release(list(filter(None, x)), phone) for x in itertools.product(*choices))
    return {release and release.digest for release in selected}


def convert_targeting(targeting):
    return msgspec.json.decode(msgspec.json.encode(targeting)) if targeting else {}


def convert_stored_releases(histories, targetings):
    """Return what commits d4def0b and deead80c served. `histories` is by job ID."""
    releases = []
    for job_id, history in histories.items():
        for item in history:
            is_superseded = item.percentage < 100 and item != history[-1]
            if item.model and not (item.is_withdrawn or is_superseded):
                route = targetings[job_id] if item.provenance else {}
                fields = convert_targeting(item.targeting), route, item.percentage < 100
                release = ReferenceRelease(job_id, item.model.served_file.digest, *fields)
                releases.append((item.unix_time, release))
    return [release for _, release in sorted(releases, key=lambda item: item[0])]


class ReleaseMachine:
    """`cluster` has the methods of `OperatorClient` that are used here, and `read_release`.

    `targetings` has the table of each job that releases, and `sources` the job and version of each
    untargeted model. The first of `targetings` is the entry job.
    """

    def __init__(self, cluster, generator, targetings, sources, phones, releases=()):
        self._cluster, self._generator, self._sources = cluster, generator, sources
        self._targetings, self._phones, self._releases = targetings, phones, list(releases)
        self._entry_id, self._stopped_ids = next(iter(targetings)), set()
        self._digests = {}
        self.counts = Counter()

    async def run_steps(self, step_count, can_continue_jobs=False):
        """`can_continue_jobs` needs the method `continue_job`, which undoes `stop_job`."""
        actions = [self._create_release] * 6 + [self._withdraw_release] * 4
        actions += [self._change_targeting] * 5 + [self._extend_rollout] * 2
        actions += [self._change_profiles] * 3 + [self._stop_job]
        if can_continue_jobs:
            actions += [self._continue_job] * 3 + [self._run_experiment] * 2
            actions += [self._swap_entry, self._narrow_language]
        await self.check_phones(may_change=True)
        for _ in range(step_count):
            action = self._generator.choice(actions)
            job_id = self._generator.choice([self._entry_id, *self._targetings])
            self.counts[action.__name__] += await self._run_action(action, job_id)

    async def _run_action(self, action, job_id):
        try:
            may_change = await action(job_id, (await self._cluster.get_job(job_id)).releases)
        except RefusalError as error:
            assert re.search(_EXPECTED_REFUSAL, error.message), error
            may_change = False
        await self.check_phones(may_change)
        return bool(may_change)

    async def check_phones(self, may_change):
        for phone in self._phones:
            # A phone that reads rarely misses some numbers.
            if may_change and self._generator.random() < 0.2:
                self._digests.pop(id(phone), None)
                continue
            reply = await self._cluster.read_release(phone)
            served_digest = reply.model and reply.model.digest
            assert phone.saved_number <= reply.release < 2**53
            is_loaded = reply.release > phone.saved_number
            if is_loaded:
                phone.saved_number, phone.loaded_digest = reply.release, served_digest
            assert phone.loaded_digest == served_digest, (phone, reply)
            assert served_digest in list_possible_digests(self._releases, phone), (phone, reply)
            assert may_change or id(phone) not in self._digests or not is_loaded, (phone, reply)
            self._digests[id(phone)] = served_digest

    async def _create_release(self, job_id, history, source=None):
        if len(history) >= MAX_RELEASE_COUNT:
            return False
        source_id, version = source or self._generator.choice([*self._sources, *[(job_id, 0)] * 3])
        percentage = self._generator.choice([100, 100, 50])
        job = await self._cluster.release_version(
            job_id, version, source_job_id=source_id, percentage=percentage, skip_gate=True
        )
        table, digest = self._targetings[job_id], job.releases[-1].model.served_file.digest
        conditions = get_conditions(table) if source_id == job_id else {}
        release = ReferenceRelease(job_id, digest, conditions, table, percentage < 100)
        for item in self._releases:
            if item.job_id == job_id:
                release.replaced_releases |= item.replaced_releases
            elif (
                item.job_id in self._stopped_ids
                and item.route.get("entry_job") == job_id
                and is_replaceable(item.route, table, self._releases)
            ):
                release.replaced_releases.add(item)
        self._releases = [x for x in self._releases if not (x.job_id == job_id and x.is_staged)]
        self._releases.append(release)
        return True

    async def _extend_rollout(self, job_id, history):
        staged = [item for item in self._releases if item.job_id == job_id and item.is_staged]
        for release in staged:
            await self._cluster.extend_rollout(job_id, history[-1].number, 100)
            release.is_staged = False
        return bool(staged)

    async def _withdraw_release(self, job_id, history, phone=None):
        """Withdraw the last release, or the one that some phone gets from the job."""
        if not (history and history[-1].model and len(history) < MAX_RELEASE_COUNT):
            return False
        reply = await self._cluster.read_release(phone or self._generator.choice(self._phones))
        is_remaining = reply.model and reply.job_id == job_id and history[-1].percentage == 100
        number = reply.job_release if is_remaining else history[-1].number
        return await self._withdraw_in_order(job_id, number, refused_ids=())

    async def _withdraw_in_order(self, job_id, number, refused_ids):
        """Follow the refusals to the job that must withdraw first. There must be one."""
        history = (await self._cluster.get_job(job_id)).releases
        if history[-1].percentage < 100:
            number = history[-1].number
        if len(history) >= MAX_RELEASE_COUNT:
            return False
        try:
            await self._cluster.withdraw_release(job_id, number)
        except RefusalError as error:
            if not (match := re.search(r"job '(.*)' serves as release (\d+)", error.message)):
                raise
            assert match[1] not in refused_ids, error
            return await self._withdraw_in_order(match[1], int(match[2]), (*refused_ids, job_id))
        [digest] = (item.model.served_file.digest for item in history if item.number == number)
        withdrawn = [x for x in self._releases if (x.job_id, x.digest) == (job_id, digest)]
        audience = [x for x in self._phones if x.job_id == job_id]
        audience = [x for x in audience if self._select_own_release(x) in withdrawn]
        self._releases = [x for x in self._releases if x not in withdrawn]
        # Two jobs that were routed from each other cannot both wait.
        for phone in () if any(x.route.get("entry_job") for x in withdrawn) else audience:
            release = select_release(self._releases, phone)
            if release and release.route.get("arm") and not release.route.get("locales"):
                assert release.digest != digest, (phone, release)
        return True

    def _select_own_release(self, phone):
        return select_release([x for x in self._releases if x.job_id == phone.job_id], phone)

    async def _change_targeting(self, job_id, history):
        choose = self._generator.choice
        table = {"locales": choose(_LOCALE_CONDITIONS), **choose(_APP_CONDITIONS)}
        if job_id != self._entry_id and self._generator.random() < 0.9:
            arm = choose(_ARMS)
            table |= {"entry_job": self._entry_id, "experiment": arm and "rate", "arm": arm}
        await self._set_targeting(job_id, table)
        return False

    async def _set_targeting(self, job_id, table):
        if job_id not in self._stopped_ids:
            keys = "entry_job", "experiment", "arm", "locales", "min_app_version", "max_app_version"
            await self._cluster.update_config(job_id, {"targeting": dict.fromkeys(keys) | table})
            self._targetings[job_id] = table
            self.counts["targeting changes"] += 1

    async def _run_experiment(self, job_id, history):
        """An arm with the entry job's conditions releases and stops, and the entry job follows."""
        if job_id == self._entry_id:
            return False
        table = get_conditions(self._targetings[self._entry_id])
        table |= {"entry_job": self._entry_id, "experiment": "rate", "arm": [0, 50]}
        await self._set_targeting(job_id, table)
        return await self._release_in_both(job_id, self._entry_id, self._stop_job)

    async def _swap_entry(self, job_id, history):
        """A successor and the entry job release one model, each routed from the other."""
        if job_id == self._entry_id or job_id in self._stopped_ids:
            return False

        async def swap_routes(*_):
            for other_id in self._targetings:
                await self._set_targeting(other_id, {})
            await self._set_targeting(self._entry_id, {"entry_job": job_id})

        await self._set_targeting(job_id, {"entry_job": self._entry_id})
        await self._release_in_both(job_id, self._entry_id, swap_routes)
        await self._set_targeting(self._entry_id, {})
        return True

    async def _narrow_language(self, job_id, history):
        """Release for a language, then for its likely script, and withdraw from another script."""
        if job_id == self._entry_id:
            return False
        sources = self._generator.sample(self._sources, 2)
        for locale, source in zip(("zh", "zh-Hans"), sources, strict=True):
            await self._set_targeting(job_id, {"entry_job": self._entry_id, "locales": [locale]})
            await self._run_action(partial(self._create_release, source=source), job_id)
        phone = Phone(self._entry_id, "phone", "zh-TW", "2.0")
        return await self._run_action(partial(self._withdraw_release, phone=phone), job_id)

    async def _release_in_both(self, first_id, second_id, action):
        """Run `action` on the first job, before or after the second one releases its model."""
        source = self._generator.choice(self._sources)
        steps = [(action, first_id), (partial(self._create_release, source=source), second_id)]
        first_step = partial(self._create_release, source=source), first_id
        for step, job_id in [first_step, *self._generator.sample(steps, 2)]:
            await self._run_action(step, job_id)
        return True

    async def _continue_job(self, job_id, history):
        if job_id in self._stopped_ids:
            await self._cluster.continue_job(job_id)
            self._stopped_ids.remove(job_id)
        return False

    async def _stop_job(self, job_id, history):
        if job_id != self._entry_id:
            await self._cluster.stop_job(job_id)
            self._stopped_ids.add(job_id)
        return False

    async def _change_profiles(self, job_id, history):
        for phone in self._generator.sample(self._phones, len(self._phones) // 2):
            phone.locale = self._generator.choice(LOCALES)
            phone.app_version = self._generator.choice(APP_VERSIONS)
        return True
