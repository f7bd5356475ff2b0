# From the repository's root: docker build --file deploy/container/Dockerfile --tag rookfl .
FROM python:3.11-slim-trixie AS build
WORKDIR /source
COPY pyproject.toml requirements.lock README.md ./
COPY src src
RUN python -m venv /opt/rookfl \
    && /opt/rookfl/bin/pip install --no-cache-dir --constraint requirements.lock .

FROM python:3.11-slim-trixie
# The suite fixes etcd at 3.5, and keeps only the latest revision of a package.
# hadolint ignore=DL3008
RUN apt-get update \
    && apt-get install --yes --no-install-recommends etcd-server \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --uid 10001 --home-dir /var/lib/rookfl --create-home rookfl
COPY --from=build /opt/rookfl /opt/rookfl
ENV PATH=/opt/rookfl/bin:$PATH NUMBA_CACHE_DIR=/var/lib/rookfl/.numba
USER 10001:10001
VOLUME /var/lib/rookfl
ENTRYPOINT ["rookfl"]
