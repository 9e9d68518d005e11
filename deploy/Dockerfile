# From the root of a checkout: docker build --file deploy/Dockerfile --tag meridian .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY Cargo.toml Cargo.lock ./
COPY crates crates
COPY proto proto
COPY third_party third_party
RUN CARGO_PROFILE_RELEASE_DEBUG=false CARGO_PROFILE_RELEASE_STRIP=symbols \
    cargo install --locked --no-default-features --path crates/cli --root /usr/local

FROM debian:bookworm-slim
COPY --from=build /usr/local/bin/meridian /usr/local/bin/
# For S3, whose client does not start without them.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
RUN useradd --uid 7500 --create-home --home-dir /var/lib/meridian meridian
USER 7500
WORKDIR /var/lib/meridian
ENV MERIDIAN_CLUSTER=/var/lib/meridian/cluster.toml MERIDIAN_LOG_FORMAT=json
ENTRYPOINT ["meridian"]
