"""The programs that tests run. `python -m tests.programs` installs them, and needs no root."""

import asyncio
import hashlib
import os
import shlex
import shutil
import subprocess
import sys
import sysconfig
import tempfile
from pathlib import Path

import platformdirs
import pytest

from rookfl.etcd_supervisor.binary import resolve_etcd_binary
from rookfl.system.conda_packages import install_conda_packages
from rookfl.system.file_lock import lock_file

CACHE_DIRECTORY = platformdirs.user_cache_path("rookfl") / "test-programs"
BIN_DIRECTORY = CACHE_DIRECTORY / "bin"

# Package name to its programs.
CONDA_PACKAGES = {
    "curl": ["curl"],
    "git": ["git"],
    "jq": ["jq"],
    "kubernetes-helm": ["helm"],
    "nginx": ["nginx"],
    "nodejs": ["node"],
    "openssl": ["openssl"],
    "prometheus": ["prometheus"],
    "seaweedfs": ["weed"],
}
# Program name to its packages and its path. conda-forge has none of these.
DEBIAN_PROGRAMS = {
    "chromium": (["chromium", "fonts-dejavu-core"], "usr/lib/chromium/chromium"),
    "haproxy": (["haproxy"], "usr/sbin/haproxy"),
    "ip": (["iproute2"], "**/bin/ip"),
    "promtool": (["prometheus"], "usr/bin/promtool"),
    "xxd": (["xxd"], "usr/bin/xxd"),
}
# Under the name `etcd`, it would replace the build that `make demo` uses in every test.
ETCD_3_5 = "etcd-3.5"
ETCD_3_5_SUITE = "trixie"
KOTLIN_SOURCE_PATTERNS = ("clients/kotlin/src/**/*.kt", "examples/kotlin/*.kt")
# The compiler and its JDK are never taken from PATH, where their versions could be too old.
KOTLIN_PREFIX = CACHE_DIRECTORY / "kotlin"
KOTLIN_HOME = KOTLIN_PREFIX / "libexec/kotlin"
KOTLIN_COMPILER = "kotlinc-2"
# Debian package name to its JAR file.
JAVA_LIBRARIES = {
    "libandroid-json-org-java": KOTLIN_PREFIX / "usr/share/java/json-android.jar",
    "libbcprov-java": KOTLIN_PREFIX / "usr/share/java/bcprov.jar",
    "libokhttp-java": KOTLIN_PREFIX / "usr/share/java/okhttp.jar",
    "libokio-java": KOTLIN_PREFIX / "usr/share/java/okio.jar",
}


def extend_search_path():
    os.environ["PATH"] += f":/usr/sbin:/sbin:{BIN_DIRECTORY}"
    if (BIN_DIRECTORY / "node").exists():
        # Playwright's own Node.js needs libatomic, which a minimal system lacks.
        os.environ["PLAYWRIGHT_NODEJS_PATH"] = str(BIN_DIRECTORY / "node")


def require_program(name):
    """Return the path of program `name`, or skip the test. In CI, a skip is a failure."""
    return shutil.which(name) or pytest.skip(f"{name} is not on PATH; see `make programs`")


def write_launcher(name, *command, directory=BIN_DIRECTORY, **environment):
    words = ["/usr/bin/env", *(f"{key}={value}" for key, value in environment.items()), *command]
    (directory / name).write_text(f'#!/bin/sh\nexec {shlex.join(map(str, words))} "$@"\n')
    (directory / name).chmod(0o755)


def use_sparse_etcd(directory):
    """Put a launcher in `directory` on PATH. It applies to members on the same file system."""
    script = Path(__file__).with_name("sparse_etcd.py")
    command = sys.executable, "-IS", script, resolve_etcd_binary()
    write_launcher("etcd", *command, directory=directory, SPARSE_DEVICE=directory.stat().st_dev)
    os.environ["PATH"] = f"{directory}:{os.environ['PATH']}"


def install_conda_programs():
    for package, names in CONDA_PACKAGES.items():
        if not all(map(shutil.which, names)):
            print(f"Installing {package} from conda-forge", flush=True)
            prefix = CACHE_DIRECTORY / package
            asyncio.run(install_conda_packages([package], prefix))
            for name in names:
                # nginx has a wrapper with fixed options in `bin`, and its executable in `sbin`.
                write_launcher(name, max(prefix.glob(f"*bin/{name}")))


class PrivateApt:
    """Runs apt-get with its package lists and downloads in `directory`."""

    def __init__(self, directory, source=None):
        self._directory = directory
        (directory / "lists/partial").mkdir(parents=True)
        self._options = [f"Dir::State::Lists={directory}/lists", f"Dir::Cache={directory}"]
        self._options += ["Debug::NoLocking=true", "APT::Install-Recommends=false"]
        if source:
            (directory / "sources.list").write_text(source)
            self._options += [f"Dir::Etc::SourceList={directory}/sources.list"]
            self._options += ["Dir::Etc::SourceParts=-"]
        # One unreachable source fails the update, although the others may have every package.
        self.run_command("update", check=False)

    def run_command(self, *arguments, check=True):
        command = ["apt-get", "-qq", *(f"-o{option}" for option in self._options), *arguments]
        options = {"cwd": self._directory, "stdout": subprocess.PIPE, "text": True}
        return subprocess.run(command, check=check, **options).stdout

    def extract_packages(self, prefix):
        for archive in self._directory.rglob("*.deb"):
            subprocess.run(["dpkg-deb", "--extract", archive, prefix], check=True)
            archive.unlink()

    def extract_program(self, name, path_pattern):
        """Unpack and delete the downloaded packages, and write the launcher of `name`."""
        prefix = CACHE_DIRECTORY / name
        self.extract_packages(prefix)
        triplet = sysconfig.get_config_var("MULTIARCH")
        libraries = [f"lib/{triplet}", f"usr/lib/{triplet}", f"usr/lib/{triplet}/pulseaudio"]
        (prefix / "fonts.conf").write_text(
            '<fontconfig><dir prefix="relative">usr/share/fonts</dir><dir>/usr/share/fonts</dir>'
            '<cachedir prefix="xdg">fontconfig</cachedir></fontconfig>'
        )
        write_launcher(
            name,
            next(prefix.glob(path_pattern)),
            LD_LIBRARY_PATH=":".join(str(prefix / path) for path in libraries),
            FONTCONFIG_FILE=prefix / "fonts.conf",
        )


def install_debian_programs(names, directory):
    apt = PrivateApt(directory / "system")
    mirrors = apt.run_command("indextargets", "--format=$(REPO_URI)", "Label: Debian").split()
    # Debian's derivatives have no such suite, and Ubuntu's Chromium is a snap.
    for name in sorted(names if mirrors else names - {ETCD_3_5, "chromium"}):
        print(f"Installing {name} with apt", flush=True)
        if name == ETCD_3_5:
            suite_apt = PrivateApt(directory / "suite", f"deb {mirrors[0]} {ETCD_3_5_SUITE} main")
            suite_apt.run_command("download", "etcd-server")
            suite_apt.extract_program(name, "usr/bin/etcd")
        elif name == KOTLIN_COMPILER:
            install_kotlin(apt)
        else:
            packages, path_pattern = DEBIAN_PROGRAMS[name]
            apt.run_command("install", "--download-only", "--reinstall", *packages)
            apt.extract_program(name, path_pattern)


def install_kotlin(apt):
    if not (KOTLIN_HOME / "bin/kotlinc").exists():
        asyncio.run(install_conda_packages(["kotlin 2.*"], KOTLIN_PREFIX))
    apt.run_command("download", *JAVA_LIBRARIES)
    apt.extract_packages(KOTLIN_PREFIX)
    java_home = KOTLIN_PREFIX / "lib/jvm"
    write_launcher(KOTLIN_COMPILER, KOTLIN_HOME / "bin/kotlinc", JAVA_HOME=java_home)


def build_kotlin_client():
    """Compile the client and its programs unless cached, and return their `java` command."""
    root = Path(__file__).parents[1]
    sources = sorted(file for pattern in KOTLIN_SOURCE_PATTERNS for file in root.glob(pattern))
    digest = hashlib.sha256(b"".join(map(Path.read_bytes, sources))).hexdigest()
    jar_file = KOTLIN_PREFIX / f"rookfl-{digest}.jar"
    libraries = ":".join(map(str, JAVA_LIBRARIES.values()))
    command = [require_program(KOTLIN_COMPILER), "-jvm-target", "1.8", "-cp", libraries, *sources]
    with lock_file(KOTLIN_PREFIX / "lock"):
        if not jar_file.exists():
            temporary_file = KOTLIN_PREFIX / "partial.jar"
            subprocess.run([*command, "-d", temporary_file], check=True)
            temporary_file.rename(jar_file)
    class_path = f"{jar_file}:{libraries}:{KOTLIN_HOME}/lib/kotlin-stdlib.jar"
    return [str(KOTLIN_PREFIX / "bin/java"), "-XX:+UseSerialGC", "-cp", class_path]


def find_missing_programs():
    names = (*DEBIAN_PROGRAMS, ETCD_3_5, KOTLIN_COMPILER)
    missing_names = {name for name in names if not shutil.which(name)}
    has_libraries = all(map(Path.exists, JAVA_LIBRARIES.values()))
    return missing_names if has_libraries else missing_names | {KOTLIN_COMPILER}


def install_programs():
    extend_search_path()
    BIN_DIRECTORY.mkdir(parents=True, exist_ok=True)
    with lock_file(CACHE_DIRECTORY / "lock"), tempfile.TemporaryDirectory() as directory:
        install_conda_programs()
        if (names := find_missing_programs()) and shutil.which("apt-get"):
            install_debian_programs(names, Path(directory))
    if KOTLIN_COMPILER not in find_missing_programs():
        build_kotlin_client()
    if names := find_missing_programs():
        print(f"The tests that need {', '.join(sorted(names))} on PATH will be skipped")


if __name__ == "__main__":
    install_programs()
