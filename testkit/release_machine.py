"""Random release commands, targeting changes and profile changes, against a reference model.

The phones run the app loop of docs/releases.md. The reference shares no code with the product but
the hash of an experiment's arms. It knows no release number that a phone sees.
"""

import itertools
import re
from collections import Counter
from dataclasses import dataclass, field

import msgspec

from rookfl.core.records.releases import MAX_RELEASE_COUNT
from rookfl.core.settings.targeting import compute_percentile
from rookfl.protocol.errors import RefusalError

LOCALES = "en-US", "de-DE", "de-CH", "fr-CA"
APP_VERSIONS = "1.0", "2.0", "3.0"
_LOCALE_CONDITIONS = None, None, ["de"], ["de"], ["de-CH"], ["de", "fr"]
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
    replaced_job_ids: set = field(default_factory=set)


def meets_conditions(table, phone):
    major = int(phone.app_version[0])
    ranges = {phone.locale.lower(), phone.locale[:2]}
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


def select_digest(releases, phone):
    """The reference model. `releases` has those that are not withdrawn, oldest first."""
    own, routed = None, {}
    for index, release in enumerate(releases):
        if not meets_conditions(release.conditions, phone):
            continue
        if release.job_id == phone.job_id:
            own, own_index = release, index
        elif is_on_route(release.route, phone):
            locales = [item.lower() for item in release.route.get("locales") or ()]
            specificity = bool(locales) + (phone.locale.lower() in locales)
            routed[release.job_id] = specificity, index, release
    for job_id in own.replaced_job_ids & routed.keys() if own else ():
        _, index, release = routed[job_id]
        has_own_devices = get_conditions(release.route) not in ({}, get_conditions(own.conditions))
        if index < own_index and not has_own_devices:
            del routed[job_id]
    release = max(routed.values())[2] if routed else own
    return release and release.digest


def list_possible_digests(releases, phone):
    """The reference does not know which phones a staged rollout includes."""
    choices = [(item, None) if item.is_staged else (item,) for item in releases]
    return {select_digest(list(filter(None, x)), phone) for x in itertools.product(*choices)}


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

    async def run_steps(self, step_count):
        actions = [self._create_release] * 6 + [self._withdraw_release] * 4
        actions += [self._change_targeting] * 5 + [self._extend_rollout] * 2
        actions += [self._change_profiles] * 3 + [self._stop_job]
        await self.check_phones(may_change=True)
        for _ in range(step_count):
            action = self._generator.choice(actions)
            job_id = self._generator.choice([self._entry_id, *self._targetings])
            try:
                may_change = await action(job_id, (await self._cluster.get_job(job_id)).releases)
            except RefusalError as error:
                assert re.search(_EXPECTED_REFUSAL, error.message), error
                may_change = False
            self.counts[action.__name__] += bool(may_change)
            await self.check_phones(may_change)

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

    async def _create_release(self, job_id, history):
        if len(history) >= MAX_RELEASE_COUNT:
            return False
        source_id, version = self._generator.choice([*self._sources, *[(job_id, 0)] * 3])
        percentage = self._generator.choice([100, 100, 50])
        job = await self._cluster.release_version(
            job_id, version, source_job_id=source_id, percentage=percentage, skip_gate=True
        )
        table, digest = self._targetings[job_id], job.releases[-1].model.served_file.digest
        conditions = get_conditions(table) if source_id == job_id else {}
        release = ReferenceRelease(job_id, digest, conditions, table, percentage < 100)
        self._releases = [x for x in self._releases if not (x.job_id == job_id and x.is_staged)]
        release.replaced_job_ids = {*self._stopped_ids}
        self._releases.append(release)
        return True

    async def _extend_rollout(self, job_id, history):
        staged = [item for item in self._releases if item.job_id == job_id and item.is_staged]
        for release in staged:
            await self._cluster.extend_rollout(job_id, history[-1].number, 100)
            release.is_staged = False
        return bool(staged)

    async def _withdraw_release(self, job_id, history):
        """Withdraw the last release, or the one that some phone gets from the job."""
        if not (history and history[-1].model and len(history) < MAX_RELEASE_COUNT):
            return False
        reply = await self._cluster.read_release(self._generator.choice(self._phones))
        is_remaining = reply.model and reply.job_id == job_id and history[-1].percentage == 100
        number = reply.job_release if is_remaining else history[-1].number
        await self._cluster.withdraw_release(job_id, number)
        [digest] = (item.model.served_file.digest for item in history if item.number == number)
        self._releases = [x for x in self._releases if (x.job_id, x.digest) != (job_id, digest)]
        return True

    async def _change_targeting(self, job_id, history):
        choose = self._generator.choice
        table = {"locales": choose(_LOCALE_CONDITIONS), **choose(_APP_CONDITIONS)}
        if job_id != self._entry_id and self._generator.random() < 0.9:
            arm = choose(_ARMS)
            table |= {"entry_job": self._entry_id, "experiment": arm and "rate", "arm": arm}
        if job_id not in self._stopped_ids:
            keys = "entry_job", "experiment", "arm", "min_app_version", "max_app_version"
            await self._cluster.update_config(job_id, {"targeting": dict.fromkeys(keys) | table})
            self._targetings[job_id] = table
            self.counts["targeting changes"] += 1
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
