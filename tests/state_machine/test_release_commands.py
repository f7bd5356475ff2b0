"""Which phones a release and a withdrawal reach, on the virtual clock."""

import asyncio
import contextlib
from unittest import mock

import pytest
from msgspec import UNSET, structs

from rookfl.auth.signing_keys import ensure_signing_key, format_public_key, read_signing_key
from rookfl.client.device.releases import _is_signed
from rookfl.coordinator.releases.signing import ReleaseSigner
from rookfl.core.formats import FORMAT_VERSION
from rookfl.core.records.releases import Release, select_release
from rookfl.core.rounds.guard import flag_versions
from rookfl.core.settings.targeting import DeviceProfile
from rookfl.protocol.errors import RefusalError, UnavailableError
from rookfl.protocol.operator import NewRelease, Withdrawal
from rookfl.storage.state import records
from testkit.formats import downgrade_config
from testkit.release_machine import Phone
from tests.state_machine.dependent_jobs import delete_job
from tests.state_machine.devices import JOB_ID
from tests.state_machine.environment import MemoryDisk
from tests.state_machine.release_steps import VirtualOperator
from tests.state_machine.scenarios import run_scenario
from tests.state_machine.schedule import PRIVATE_CONFIG

GERMAN = {"entry_job": JOB_ID, "locales": ("de",)}


class Steps(VirtualOperator):
    """Each job that a test releases from has one model, so its ID names that model."""

    def __init__(self, environment):
        super().__init__(environment)
        self.environment, self._names = environment, {None: None}

    async def release(self, job_id, source_id=None, **options):
        if source_id and source_id not in self._names.values():
            await self.create_job(source_id)
        job = await self.release_version(job_id, source_job_id=source_id, **options)
        self._names[job.releases[-1].model.digest] = source_id or job_id

    async def set_targeting(self, job_id, **targeting):
        await self.update_config(job_id, {"targeting": targeting})

    async def load_models(self, *phones):
        """Run the app loop of docs/releases.md, and return the names of the loaded models."""
        for phone in phones:
            reply = await self.read_release(phone)
            if reply.release > phone.saved_number:
                phone.saved_number = reply.release
                phone.loaded_digest = reply.model and reply.model.digest
        return {self._names[phone.loaded_digest] for phone in phones}

    async def store_format(self, job_id, format_version, expected_format=FORMAT_VERSION):
        """Leave in the job's releases what that format stores, and wait for the upgrade."""

        def convert_release(release):
            if format_version == 5:
                return Release(*structs.astuple(release)[:8])
            return structs.replace(release, route=UNSET, rank=UNSET, replaced_ranks=UNSET)

        def convert_job(job):
            config = downgrade_config(job.next_config or job.config, 6)
            history = tuple(map(convert_release, job.releases))
            return structs.replace(job, config=config, next_config=None, releases=history)

        await self.change_record(job_id, convert_job)
        await asyncio.sleep(5)
        assert (await self.get_job(job_id)).format_version == expected_format

    def list_events(self, job_id):
        prefix = records.format_outbox_prefix(job_id)
        values = sorted(x for x in self.environment.values.items() if x[0].startswith(prefix))
        return [records.decode_record(value, dict)["type"] for _, value in values]


def run_steps(check_steps):
    run_scenario(lambda environment: check_steps(Steps(environment)))


def create_phones(locale, app_version="2.0", count=20):
    return [Phone(JOB_ID, f"phone-{index}", locale, app_version) for index in range(count)]


@pytest.mark.parametrize("format_version", [6, FORMAT_VERSION])
def test_training_targeting_changes_no_model(format_version):
    async def check_steps(steps):
        await steps.create_job("de", **GERMAN)
        await steps.create_job("unrouted")
        for job_id, source_id in [(JOB_ID, None), ("de", "german"), ("unrouted", None)]:
            await steps.release(job_id, source_id)
        if format_version < FORMAT_VERSION:
            await steps.store_format("de", format_version)
        await steps.set_targeting("unrouted", entry_job=JOB_ID, locales=["en"])
        others = [*create_phones("nl", count=1), *create_phones("en", count=1)]
        for targeting in [
            {"locales": ["de", "nl"]},
            {"experiment": "rate", "arm": [0, 50]},
            {"excluded_app_versions": ["2.0"]},
            {"entry_job": None},
        ]:
            await steps.set_targeting("de", **targeting)
            assert await steps.load_models(*create_phones("de")) == {"german"}
            assert await steps.load_models(*others) == {JOB_ID}

    run_steps(check_steps)


def test_phones_of_an_earlier_route_wait_for_its_unreadable_job():
    async def check_steps(steps):
        await steps.create_job("de", **GERMAN)
        await steps.release("de")
        await steps.set_targeting("de", locales=["fr"])
        host = steps.environment.get_hosts("coordinator")[0]
        await host.process.spawn(host.view.commit({}, {records.JOB_PREFIX + "de": "undecodable"}))
        with pytest.raises(UnavailableError, match="job 'de' is blocked"):
            await steps.load_models(*create_phones("de"))
        assert await steps.load_models(*create_phones("en")) == {None}

    run_steps(check_steps)


def test_later_release_wins_whatever_the_clocks_and_its_files():
    async def check_steps(steps):
        phones = create_phones("de", count=1)
        await steps.create_job("de", **GERMAN)
        with contextlib.ExitStack() as stack:
            for host in steps.environment.get_hosts("coordinator"):
                unix_time = host.view.get_unix_time() + 86400
                stack.enter_context(
                    mock.patch.object(host.view, "get_unix_time", return_value=unix_time)
                )
            await steps.release("de")
        await steps.stop_job("de")
        await steps.create_job("de-2", **GERMAN)
        await steps.release("de-2")
        assert await steps.load_models(*phones) == {"de-2"}
        await steps.withdraw_release("de-2", 1)
        for job_id, source_id in [("de", "fix"), ("de-2", None), ("de", "fix")]:
            await steps.release(job_id, source_id)
            assert await steps.load_models(*phones) == {source_id or job_id}

    run_steps(check_steps)


def test_entry_job_replaces_and_withdraws_the_model_of_a_stopped_arm():
    async def check_steps(steps):
        phones = create_phones("en")
        for job_id, arm in [("fast", (0, 40)), ("running", (40, 70))]:
            await steps.create_job(job_id, entry_job=JOB_ID, experiment="rate", arm=arm)
            await steps.release(job_id)
        await steps.release(JOB_ID, "fast")
        await steps.stop_job("fast")
        with pytest.raises(RefusalError, match="job 'fast' serves as release 1; withdraw that"):
            await steps.withdraw_release(JOB_ID, 1)
        await steps.release(JOB_ID, "next")
        assert await steps.load_models(*phones) == {"next", "running"}
        for job_id, number in [(JOB_ID, 2), ("fast", 1), (JOB_ID, 3)]:
            await steps.withdraw_release(job_id, number)
        assert await steps.load_models(*phones) == {None, "running"}

    run_steps(check_steps)


def test_withdrawal_returns_no_phone_to_the_flagged_model_of_a_replaced_arm():
    async def check_steps(steps):
        phones = create_phones("en")
        await steps.create_job("fast", entry_job=JOB_ID, experiment="rate", arm=(0, 40))
        await steps.release("fast")
        await steps.stop_job("fast")
        await steps.release(JOB_ID, "next")
        await steps.change_record("fast", lambda job: flag_versions(job, 0, 0))
        with pytest.raises(RefusalError, match="release 1 of job 'fast', which the guard has flag"):
            await steps.withdraw_release(JOB_ID, 1)
        assert await steps.load_models(*phones) == {"next"}
        for job_id in ("fast", JOB_ID):
            await steps.withdraw_release(job_id, 1)
        assert await steps.load_models(*phones) == {None}

    run_steps(check_steps)


def create_arm(start=0, end=50, **conditions):
    return {"entry_job": JOB_ID, "experiment": "rate", "arm": (start, end), **conditions}


@pytest.mark.parametrize("is_continued", [False, True])
def test_replaced_arm_stays_replaced(is_continued):
    async def check_steps(steps):
        phones = create_phones("en")
        await steps.set_targeting(JOB_ID, min_app_version="2")
        await steps.create_job("arm", **create_arm(min_app_version="2"))
        for source_id in ("superseded", None):
            await steps.release("arm", source_id)
        await steps.stop_job("arm")
        await steps.release(JOB_ID)
        if is_continued:
            await steps.continue_job("arm")
        await steps.set_targeting(JOB_ID, excluded_app_versions=["2.7"])
        await steps.release(JOB_ID)
        assert await steps.load_models(*phones) == {JOB_ID}
        await steps.withdraw_release("arm", 2)
        # The release that first replaced the arm leaves the history.
        for index in range(17):
            await steps.release(JOB_ID, f"model-{index % 2}")
            assert await steps.load_models(*phones) == {f"model-{index % 2}"}
        await steps.release("arm")
        assert await steps.load_models(*phones) == {"model-0", "arm"}

    run_steps(check_steps)


@pytest.mark.parametrize(
    ("entry_locales", "arm_count", "expected"),
    [(["en"], 1, {"next"}), (None, 1, {"next"}), (["en"], 2, {"next"}), (None, 2, {"0", "50"})],
)
def test_stopped_arms_are_replaced_unless_they_serve_a_language(entry_locales, arm_count, expected):
    async def check_steps(steps):
        await steps.set_targeting(JOB_ID, locales=entry_locales)
        for start in (0, 50)[:arm_count]:
            await steps.create_job(str(start), **create_arm(start, start + 50, locales=("en",)))
            await steps.release(str(start))
            await steps.stop_job(str(start))
        await steps.release(JOB_ID, "next")
        assert await steps.load_models(*create_phones("en")) == expected

    run_steps(check_steps)


def test_withdrawal_of_a_remaining_release_waits_for_a_stopped_arm():
    async def check_steps(steps):
        await steps.create_job("arm", **create_arm())
        await steps.release("arm")
        await steps.release(JOB_ID, "arm")
        await steps.stop_job("arm")
        await steps.set_targeting(JOB_ID, min_app_version="3")
        await steps.release(JOB_ID)
        with pytest.raises(RefusalError, match="job 'arm' serves as release 1; withdraw that"):
            await steps.withdraw_release(JOB_ID, 1)
        for job_id in ("arm", JOB_ID):
            await steps.withdraw_release(job_id, 1)
        assert await steps.load_models(*create_phones("en")) == {None}

    run_steps(check_steps)


def test_jobs_that_were_routed_from_each_other_withdraw_one_model():
    async def check_steps(steps):
        await steps.create_job("next", entry_job=JOB_ID)
        await steps.release("next")
        await steps.set_targeting("next", entry_job=None)
        await steps.set_targeting(JOB_ID, entry_job="next")
        await steps.release(JOB_ID, "next")
        for job_id in (JOB_ID, "next"):
            await steps.withdraw_release(job_id, 1)
        phones = [Phone(job_id, "phone", "en", "2.0") for job_id in (JOB_ID, "next")]
        assert await steps.load_models(*phones) == {None}

    run_steps(check_steps)


def test_withdrawal_keeps_the_flagged_release_of_another_audience():
    async def check_steps(steps):
        for locale in ("de", "fr", "nl"):
            await steps.create_job(locale, locales=(locale,))
            await steps.set_targeting(JOB_ID, locales=[locale])
            await steps.release_version(JOB_ID, source_job_id=locale)
        await steps.change_record("de", lambda job: flag_versions(job, 0, 0))
        history = (await steps.withdraw_release(JOB_ID, 2)).releases
        assert [item.is_withdrawn for item in history] == [False, True, False]

    run_steps(check_steps)


def test_withdrawal_moves_no_app_without_a_locale_to_a_flagged_release():
    async def check_steps(steps):
        audiences = {"de": {"locales": ("de",)}, "fr": {"locales": ("fr",)}}
        for job_id, keys in (audiences | {"new": {"min_app_version": "3"}}).items():
            await steps.create_job(job_id, **keys)
            await steps.set_targeting(JOB_ID, **{"locales": None, **keys})
            await steps.release_version(JOB_ID, source_job_id=job_id)
        await steps.change_record("de", lambda job: flag_versions(job, 0, 0))
        history = (await steps.get_job(JOB_ID)).releases
        profile = DeviceProfile(app_version="2")
        assert select_release(history, JOB_ID, "phone", 0, profile).number == 2
        history = (await steps.withdraw_release(JOB_ID, 2)).releases
        assert select_release(history, JOB_ID, "phone", 0, profile).model is None

    run_steps(check_steps)


def test_refusal_names_the_staged_release_that_precedes_a_withdrawal():
    async def check_steps(steps):
        await steps.release(JOB_ID)
        await steps.release(JOB_ID, "staged", percentage=50)
        with pytest.raises(RefusalError, match="withdraw release 2 first, and then release 3"):
            await steps.withdraw_release(JOB_ID, 1)
        for number in (2, 3):
            await steps.withdraw_release(JOB_ID, number)
        assert await steps.load_models(*create_phones("en")) == {None}

    run_steps(check_steps)


def test_entry_job_of_a_stopped_route_is_deleted_only_after_the_withdrawal():
    async def check_steps(steps):
        await steps.create_job("de", **GERMAN)
        await steps.release("de")
        for job_id in ("de", JOB_ID):
            await steps.stop_job(job_id)
        with pytest.raises(RefusalError, match="job 'de' has releases for the apps that name"):
            await delete_job(steps.environment, JOB_ID)
        await steps.withdraw_release("de", 1)
        await delete_job(steps.environment, JOB_ID)
        await steps.create_job(JOB_ID, PRIVATE_CONFIG)
        with pytest.raises(RefusalError, match=r"has \[privacy\], so job 'de'"):
            await steps.release("de")
        assert await steps.load_models(*create_phones("de")) == {None}

    run_steps(check_steps)


def test_changed_profile_gets_its_model_under_a_higher_number():
    async def check_steps(steps):
        [phone] = create_phones("de", count=1)
        await steps.release(JOB_ID, "all")
        await steps.set_targeting(JOB_ID, min_app_version="3")
        await steps.release(JOB_ID)
        await steps.release(JOB_ID, "withdrawn")
        assert await steps.load_models(phone) == {"withdrawn"}
        await steps.withdraw_release(JOB_ID, 3)
        for phone.app_version, expected in [("2.0", "all"), ("3.0", JOB_ID), ("2.0", "all")]:
            assert await steps.load_models(phone) == {expected}
        await steps.withdraw_release(JOB_ID, 1)
        assert await steps.load_models(phone) == {None}
        assert steps.list_events(JOB_ID)[3:] == ["release.withdrawn"] * 2

    run_steps(check_steps)


def test_upgrade_replaces_a_model_that_a_phone_has_under_a_reused_number():
    async def check_steps(steps):
        await steps.release(JOB_ID, "all")
        await steps.set_targeting(JOB_ID, min_app_version="3")
        await steps.release(JOB_ID)
        await steps.release(JOB_ID, "withdrawn")
        history = (await steps.withdraw_release(JOB_ID, 3)).releases
        # Release 0.6.0 gave app 2.0 the model of release 1 as number 4.
        phone = Phone(JOB_ID, "phone", "de", "3.0", 4, history[0].model.digest)
        await steps.store_format(JOB_ID, 6)
        assert await steps.load_models(phone) == {JOB_ID}
        assert len(steps.list_events(JOB_ID)) == 4

    run_steps(check_steps)


def test_upgrade_replaces_the_model_of_a_phone_that_had_left_the_targeting():
    async def check_steps(steps):
        await steps.release(JOB_ID, "all")
        await steps.set_targeting(JOB_ID, locales=["de"])
        await steps.release(JOB_ID, "german")
        await steps.release(JOB_ID)
        history = (await steps.get_job(JOB_ID)).releases
        # It had release 2, and then release 0.6.0 gave it the model of release 1 as number 3.
        phone = Phone(JOB_ID, "phone", "de", "3.0", 3, history[0].model.digest)
        await steps.store_format(JOB_ID, 6)
        assert await steps.load_models(phone) == {JOB_ID}

    run_steps(check_steps)


def test_withdrawal_returns_no_phone_to_a_flagged_release():
    async def check_steps(steps):
        await steps.release(JOB_ID, "flagged")
        await steps.change_record("flagged", lambda job: flag_versions(job, 0, 0))
        await steps.set_targeting(JOB_ID, excluded_app_versions=["2.0"])
        await steps.release(JOB_ID)
        await steps.stop_job("flagged")
        with pytest.raises(RefusalError, match="or to other devices"):
            await delete_job(steps.environment, "flagged")
        await steps.release(JOB_ID, "withdrawn")
        await steps.withdraw_release(JOB_ID, 3)
        assert await steps.load_models(*create_phones("en", "2.0")) == {None}
        assert await steps.load_models(*create_phones("en", "3.0")) == {JOB_ID}

    run_steps(check_steps)


def test_staged_release_routes_no_release_of_format_5():
    async def check_steps(steps):
        await steps.create_job("de", **GERMAN)
        for job_id, source_id in [(JOB_ID, None), ("de", "stored")]:
            await steps.release(job_id, source_id)
        await steps.store_format("de", 5)
        phones = create_phones("de")
        await steps.release("de", percentage=30)
        assert await steps.load_models(*phones) == {JOB_ID, "de"}
        await steps.withdraw_release("de", 2)
        assert await steps.load_models(*phones) == {JOB_ID}
        assert await steps.load_models(Phone("de", "phone", "de", "2.0")) == {"stored"}

    run_steps(check_steps)


def test_release_of_format_5_keeps_its_phones_whatever_its_job_targets_now():
    async def check_steps(steps):
        await steps.release(JOB_ID, "trial")
        await steps.store_format(JOB_ID, 5)
        await steps.set_targeting("trial", locales=["en"])
        await steps.release(JOB_ID)
        await steps.withdraw_release(JOB_ID, 2)
        assert await steps.load_models(*create_phones("en"), *create_phones("de")) == {"trial"}

    run_steps(check_steps)


@pytest.mark.parametrize("is_withdrawal", [False, True])
@pytest.mark.parametrize("error", [None, UnavailableError("no answer")])
def test_unread_version_record_fails_the_command(is_withdrawal, error):
    async def check_steps(steps):
        for source_id in ("first", "second"):
            await steps.release(JOB_ID, source_id)
        await steps.store_format(JOB_ID, 5)
        await steps.set_targeting(JOB_ID, locales=["de"])
        before = (await steps.get_job(JOB_ID)).releases
        host = steps.environment.get_hosts("coordinator")[0]
        commands, versions = host.service.releases, host.service.replicator.versions
        read_version = versions.read_version

        async def read_version_late(job, version):
            if job.job_id != JOB_ID:
                await asyncio.sleep(0 if error else 2.5)
                if error:
                    raise error
            return await read_version(job, version)

        def run_command():
            if is_withdrawal:
                command = commands.withdraw_release(JOB_ID, "key", Withdrawal(2), "operator")
            else:
                request = NewRelease(0, skip_gate=True)
                command = commands.release_version(JOB_ID, "key", request, "operator")
            return host.process.spawn(command)

        with (
            mock.patch.object(versions, "read_version", read_version_late),
            pytest.raises(UnavailableError),
        ):
            await run_command()
        assert (await steps.get_job(JOB_ID)).releases == before
        await run_command()
        expected = (
            ("first", "release.withdrawn") if is_withdrawal else ("second", "release.created")
        )
        assert (*await steps.load_models(*create_phones("en")), steps.list_events(JOB_ID)[-1]) == (
            expected
        )

    run_steps(check_steps)


def test_route_of_a_release_cannot_change_before_its_job_is_upgraded():
    async def check_steps(steps):
        await steps.create_job("de", **GERMAN)
        await steps.release("de")
        with mock.patch("rookfl.coordinator.leader.driver.find_upgrade_wait", return_value="wait"):
            await steps.store_format("de", 6, expected_format=6)
            with pytest.raises(RefusalError, match="until every node is upgraded"):
                await steps.set_targeting("de", locales=["fr"])
            assert await steps.load_models(*create_phones("de")) == {"de"}

    run_steps(check_steps)


def test_release_is_not_committed_after_a_holder_of_its_artifacts_has_restarted(monkeypatch):
    async def check_steps(steps):
        host, *others = steps.environment.get_hosts("coordinator")

        async def replace_disks(*arguments):
            for other in others:
                other.process.kill()
                other.disk = MemoryDisk()
                steps.environment.start_host(other)
                await asyncio.sleep(10)

        monkeypatch.setattr("rookfl.coordinator.releases.commands.wait_for_stores", replace_disks)
        request = NewRelease(0, skip_gate=True, has_quantized_copy=True)
        with pytest.raises(UnavailableError):
            await host.process.spawn(
                host.service.releases.release_version(JOB_ID, "key", request, "operator")
            )
        assert (await steps.get_job(JOB_ID)).releases == ()

    run_steps(check_steps)


def test_served_releases_get_the_signature_of_a_new_key(tmp_path, monkeypatch):
    keys = [None]
    monkeypatch.setattr(ReleaseSigner, "read_key", mock.AsyncMock(side_effect=lambda: keys[-1]))

    async def check_steps(steps):
        async def is_signed(locale):
            reply = await steps.read_release(Phone(JOB_ID, "phone", locale, "2.0"))
            return reply.model and _is_signed(reply, [format_public_key(keys[-1])])

        await steps.create_job("de", **GERMAN)
        for job_id, source_id in [(JOB_ID, None), ("de", None), ("de", "withdrawn")]:
            await steps.release(job_id, source_id)
        for name in ("first", "second"):
            ensure_signing_key(tmp_path / name)
            keys.append(read_signing_key(tmp_path / name))
            if name == "first":
                await steps.withdraw_release("de", 2)
                assert await is_signed("de")
            await asyncio.sleep(3)
            assert await is_signed("de") and await is_signed("en")
        assert steps.list_events(JOB_ID) == ["release.created"]

    run_steps(check_steps)
