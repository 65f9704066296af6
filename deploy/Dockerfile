# From the repository's root:
#   docker build -f deploy/Dockerfile -t tollgate .
#   docker run --network host --ipc=host -v /etc/tollgate:/etc/tollgate:ro -v tollgate:/var/lib/tollgate tollgate
# --ipc=host keeps the checkpoint from which a voter resumes after a crash: see docs/recovery.md.
# The relay runs as user 9062, who must be able to read keys.toml.

FROM golang:1.26-bookworm AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG VERSION
RUN CGO_LDFLAGS="-O2 -g -Wl,--no-relax" CGO_CFLAGS="-O2 -D__BLST_PORTABLE__" go build -trimpath -ldflags "-X main.release=${VERSION}" -o /tollgate ./cmd/tollgate

FROM debian:bookworm-slim
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /tollgate /usr/local/bin/
RUN install -d -o 9062 -g 9062 -m 700 /var/lib/tollgate
# /etc/tollgate is read-only, so the data folder cannot lie beside the config.
ENV TOLLGATE_DATA_DIR=/var/lib/tollgate
# With an arena for each thread, malloc keeps about 20 MB more resident.
ENV MALLOC_ARENA_MAX=1
USER 9062:9062
WORKDIR /etc/tollgate
VOLUME /var/lib/tollgate
EXPOSE 9062/tcp 9063/udp
HEALTHCHECK --start-period=1m CMD ["tollgate", "status"]
ENTRYPOINT ["tollgate"]
CMD ["relay"]
