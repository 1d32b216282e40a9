# UNTESTED: no container engine has run this file yet.
# Run from the root of an unpacked release archive:
#   docker compose -f docker/compose.yaml up --build
# The gateways are https://localhost:8109 and https://localhost:8111. To copy out ca.pem and a token:
#   docker compose -f docker/compose.yaml cp gateway-0:/secrets/credentials .
# A restarted broker has a new /dev/shm, so it votes only once both others are running.
name: ridethrough

x-node: &node
  image: ridethrough
  pull_policy: never
  restart: unless-stopped
  stop_grace_period: 70s
  depends_on:
    credentials: {condition: service_completed_successfully}
  environment:
    RIDETHROUGH_BOOTSTRAP_SERVERS: broker-0:9092,broker-1:9092,broker-2:9092
    RIDETHROUGH_CREDENTIALS: /secrets/credentials
    RIDETHROUGH_JAVA_OPTIONS: -Xmx1g
  volumes: ["secrets:/secrets:ro"]

services:
  credentials:
    image: ridethrough
    build: {context: .., dockerfile: docker/Dockerfile}
    entrypoint: [sh, -c]
    command:
      - >-
        test -d /secrets/credentials || ridethrough credentials create /secrets/credentials
        --hosts broker-0,broker-1,broker-2,gateway-0,gateway-1,worker-0,worker-1,worker-2
    volumes: ["secrets:/secrets"]

  broker-0:
    <<: *node
    command: broker --rack rack-0 --listen 0.0.0.0:9092 --advertise broker-0:9092 --data-dir /data
    volumes: ["secrets:/secrets:ro", "broker-0:/data"]

  broker-1:
    <<: *node
    command: broker --rack rack-1 --listen 0.0.0.0:9092 --advertise broker-1:9092 --data-dir /data
    volumes: ["secrets:/secrets:ro", "broker-1:/data"]

  broker-2:
    <<: *node
    command: broker --rack rack-2 --listen 0.0.0.0:9092 --advertise broker-2:9092 --data-dir /data
    volumes: ["secrets:/secrets:ro", "broker-2:/data"]

  gateway-0:
    <<: *node
    command: gateway --rack rack-0 --listen 0.0.0.0:8100 --advertise gateway-0:8100 --revocations-dir /data
    ports: ["127.0.0.1:8109:8100"]
    volumes: ["secrets:/secrets:ro", "revocations:/data"]

  gateway-1:
    <<: *node
    command: gateway --rack rack-1 --listen 0.0.0.0:8100 --advertise gateway-1:8100 --revocations-dir /data
    ports: ["127.0.0.1:8111:8100"]
    volumes: ["secrets:/secrets:ro", "revocations:/data"]

  worker-0:
    <<: *node
    command: worker --rack rack-0 --listen 0.0.0.0:8100 --advertise worker-0:8100

  worker-1:
    <<: *node
    command: worker --rack rack-1 --listen 0.0.0.0:8100 --advertise worker-1:8100

  worker-2:
    <<: *node
    command: worker --rack rack-2 --listen 0.0.0.0:8100 --advertise worker-2:8100

volumes:
  secrets:
  revocations:
  broker-0:
  broker-1:
  broker-2:
