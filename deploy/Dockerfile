# From the top of the repository:
#   docker build -f deploy/Dockerfile -t hopscotch .
#   docker run -d --restart unless-stopped --read-only --cap-drop ALL \
#     -v hopscotch:/data --network host hopscotch relay LINK
# For a server, build with --build-arg PROGRAM=hopscotchd.
# A relay needs the host's network to choose its own port and find the router, and a
# portal for its three addresses.
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG PROGRAM=hopscotch
RUN CGO_ENABLED=0 go build -trimpath -o /out/hopscotch ./cmd/$PROGRAM && mkdir /data
RUN [ $PROGRAM = hopscotch ] || CGO_ENABLED=0 deploy/build-replay /out

FROM scratch
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build --chown=65532:65532 /data /data
COPY --from=build /out /
USER 65532:65532
ENV HOPSCOTCH_DIR=/data
VOLUME /data
ENTRYPOINT ["/hopscotch"]
CMD ["help"]
