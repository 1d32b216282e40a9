# UNTESTED: no container engine has built this image yet.
# Build from the root of an unpacked release archive:
#   docker build -f docker/Dockerfile -t ridethrough .
FROM eclipse-temurin:25-jre

RUN useradd --system --uid 10001 ridethrough && install -d -o ridethrough /data /secrets
COPY bin /opt/ridethrough/bin
COPY lib /opt/ridethrough/lib
COPY examples /opt/ridethrough/examples

USER ridethrough
WORKDIR /opt/ridethrough
ENV PATH=/opt/ridethrough/bin:$PATH
ENTRYPOINT ["ridethrough"]
