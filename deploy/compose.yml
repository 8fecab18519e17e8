# Drover on one machine, for development. It has no TLS, and its ports are published only on loopback.
# docs/containers.md has the steps.
name: drover

x-environment: &environment
  DROVER_JOIN: drover:7400
  DROVER_INSECURE: "true"

x-node: &node
  build: {context: .., dockerfile: deploy/Dockerfile}
  restart: on-failure
  stop_grace_period: 120s
  mem_limit: 1536m # A node takes two thirds of it.
  networks:
    default: {aliases: [drover]}

services:
  db1:
    <<: *node
    environment: {<<: *environment, DROVER_ADVERTISE: "db1:7400"}
    volumes: ["db1:/var/lib/drover", "tokens:/run/drover"]
    ports: ["127.0.0.1:7500:7500", "127.0.0.1:7600:7600"]
  db2:
    <<: *node
    environment: {<<: *environment, DROVER_ADVERTISE: "db2:7400"}
    volumes: ["db2:/var/lib/drover", "tokens:/run/drover"]
  db3:
    <<: *node
    environment: {<<: *environment, DROVER_ADVERTISE: "db3:7400"}
    volumes: ["db3:/var/lib/drover", "tokens:/run/drover"]
  db4:
    <<: *node
    profiles: [grow]
    environment: {<<: *environment, DROVER_ADVERTISE: "db4:7400"}
    volumes: ["db4:/var/lib/drover", "tokens:/run/drover"]
  db5:
    <<: *node
    profiles: [grow]
    environment: {<<: *environment, DROVER_ADVERTISE: "db5:7400"}
    volumes: ["db5:/var/lib/drover", "tokens:/run/drover"]

volumes:
  db1:
  db2:
  db3:
  db4:
  db5:
  tokens: # It lasts while any node runs.
    driver_opts: {type: tmpfs, device: tmpfs, o: "uid=65532,mode=0700,size=1m"}
