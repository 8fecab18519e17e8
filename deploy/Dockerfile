# From the repository's root: docker build -f deploy/Dockerfile -t drover .
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /drover ./cmd/drover && mkdir /data

FROM gcr.io/distroless/static-debian12:nonroot
COPY --from=build /drover /usr/local/bin/drover
COPY --from=build --chown=65532:65532 /data /var/lib/drover
# Mount the machine's /run/drover here, for the node's token. Without that, every restart of the container counts as a reboot.
COPY --from=build --chown=65532:65532 /data /run/drover
# With these addresses the node will not start without --certs or --insecure.
ENV DROVER_DIR=/var/lib/drover DROVER_LISTEN=:7400 DROVER_RESP=:7500 DROVER_HTTP=:7600
VOLUME /var/lib/drover
EXPOSE 7400 7500 7600
ENTRYPOINT ["drover"]
CMD ["node"]
