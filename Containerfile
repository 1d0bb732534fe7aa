# One image for coordinators, workers and the command. docs/operations/kubernetes.md says how to use it.

FROM docker.io/library/python:3.11-slim-bookworm AS build
WORKDIR /source
COPY pyproject.toml README.md ./
COPY src src
RUN python -m venv /opt/foresum && /opt/foresum/bin/pip install --no-cache-dir .
RUN /opt/foresum/bin/python -P -m foresum.native.ship

FROM docker.io/library/python:3.11-slim-bookworm
RUN apt-get update \
    && apt-get install -y --no-install-recommends etcd-server tini \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --uid 7400 --user-group --create-home --home-dir /var/lib/foresum foresum
COPY --from=build /opt/foresum /opt/foresum
ENV PATH=/opt/foresum/bin:$PATH
USER 7400
WORKDIR /var/lib/foresum
EXPOSE 7400
# tini reaps the children of a planner or a worker that has crashed.
ENTRYPOINT ["tini", "--", "foresum"]
CMD ["--help"]
