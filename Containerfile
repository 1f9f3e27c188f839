# One image serves nodes, witnesses and bridges. See docs/install.md.
FROM docker.io/library/golang:1.26 AS build
ARG VERSION=unknown
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY cmd cmd
COPY internal internal
RUN CGO_ENABLED=0 go build -trimpath -ldflags "-X main.version=$VERSION" -o /root-fs/usr/local/bin/lanternhold ./cmd/lanternhold \
 && install -D -m 644 /etc/ssl/certs/ca-certificates.crt /root-fs/etc/ssl/certs/ca-certificates.crt \
 && install -d -m 1777 /root-fs/tmp \
 && install -d -m 700 /data

FROM scratch
COPY --from=build /root-fs/ /
COPY --from=build --chown=7001:7001 /data /var/lib/lanternhold
USER 7001:7001
VOLUME /var/lib/lanternhold
EXPOSE 7001 7002 7003
ENTRYPOINT ["/usr/local/bin/lanternhold"]
CMD ["node", "--config", "/etc/lanternhold/node.toml"]
