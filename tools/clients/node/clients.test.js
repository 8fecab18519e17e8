import assert from "node:assert/strict";
import { once } from "node:events";
import test from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import KeyvRedis from "@keyv/redis";
import { RedisStore } from "connect-redis";
import express from "express";
import session from "express-session";
import Redis from "ioredis";
import Keyv from "keyv";
import { createClient } from "redis";

const url = process.env.REDIS_URL;

async function eventually(holds) {
  for (const giveUp = Date.now() + 30_000; !(await holds()); await sleep(20)) {
    assert(Date.now() < giveUp, "the key did not expire");
  }
}

async function nodeRedis(t) {
  const client = await createClient({ url }).connect();
  t.after(() => client.destroy());
  return client;
}

const numbered = (prefix) => Array.from({ length: 100 }, (_, i) => prefix + i).sort();

test("node-redis", async (t) => {
  const client = await nodeRedis(t);
  assert.equal(await client.set("node:a", "1", { condition: "NX", expiration: { type: "PX", value: 3_600_000 } }), "OK");
  assert.equal(await client.set("node:a", "2", { condition: "NX" }), null);
  assert.deepEqual(await Promise.all([client.incr("node:a"), client.append("node:a", "x"), client.getDel("node:a")]), [2, 2, "2x"]);
  assert.deepEqual(await client.multi().incr("node:a").expire("node:a", 3600).exec(), [1, 1]);
  assert.equal(await client.eval("return redis.call('DEL', KEYS[1])", { keys: ["node:a"] }), 1);
  assert.deepEqual(await client.mGet(["node:a"]), [null]);

  const keys = numbered("node:scan:");
  await client.mSet(keys.map((key) => [key, "v"]));
  assert.deepEqual((await Array.fromAsync(client.scanIterator({ MATCH: "node:scan:*" }))).flat(), keys);
});

test("ioredis", async (t) => {
  const client = new Redis(url);
  t.after(() => client.disconnect());
  const replies = await client.pipeline().setex("ioredis:a", 3600, "1").incrby("ioredis:a", 4).persist("ioredis:a").ttl("ioredis:a").exec();
  assert.deepEqual(replies, [[null, "OK"], [null, 5], [null, 1], [null, -1]]);
  assert.deepEqual(await client.multi().get("ioredis:a").incr("ioredis:z").exec(), [[null, "5"], [null, 1]]);
  assert.equal(await client.hset("ioredis:h", "f", "v"), 1);
  assert.deepEqual(await client.hgetall("ioredis:h"), { f: "v" });
  await assert.rejects(client.setbit("ioredis:bits", 1, 1), /no bitmaps/);
  assert.equal(await client.get("ioredis:a"), "5");

  const keys = numbered("ioredis:scan:");
  await client.mset(keys.flatMap((key) => [key, "v"]));
  assert.deepEqual((await client.scanStream({ match: "ioredis:scan:*" }).toArray()).flat(), keys);
});

test("Express sessions with connect-redis", async (t) => {
  const store = new RedisStore({ client: await nodeRedis(t) });
  const app = express().use(session({ store, secret: "secret", resave: false, saveUninitialized: false }));
  app.get("/visit", (req, res) => res.json((req.session.visits = (req.session.visits ?? 0) + 1)));
  app.get("/peek", (req, res) => res.json(req.session.visits ?? 0));
  app.get("/logout", (req, res) => req.session.destroy(() => res.json(0)));
  app.get("/brief", (req, res) => {
    req.session.cookie.maxAge = 1000;
    res.json(++req.session.visits);
  });
  const server = app.listen(0, "127.0.0.1");
  t.after(() => server.close());
  await once(server, "listening");
  const browser = () => {
    let cookie = "";
    return async (path) => {
      const response = await fetch(`http://127.0.0.1:${server.address().port}${path}`, { headers: { cookie } });
      cookie = response.headers.get("set-cookie")?.split(";")[0] ?? cookie;
      return response.json();
    };
  };

  const [ann, bob, cat] = [browser(), browser(), browser()];
  assert.deepEqual([await ann("/visit"), await ann("/visit"), await bob("/visit"), await cat("/visit"), await ann("/peek")], [1, 2, 1, 1, 2]);
  assert.deepEqual((await store.all()).map((s) => s.visits).sort(), [1, 1, 2]);
  await ann("/logout");
  assert.equal(await ann("/peek"), 0);
  await bob("/brief");
  await eventually(async () => (await store.length()) === 1);
  await store.clear();
  assert.equal(await cat("/peek"), 0);
});

test("Keyv with a time to live", async (t) => {
  const adapter = new KeyvRedis(url);
  const cache = new Keyv({ store: adapter, namespace: "keyv" });
  const errors = [];
  cache.on("error", (error) => errors.push(error));
  t.after(() => cache.disconnect());
  await cache.set("long", { n: 1 }, 3_600_000);
  await cache.set("short", 2, 200);
  assert.deepEqual(await cache.getMany(["long", "none"]), [{ n: 1 }, undefined]);

  // Keyv would hide an expired value by itself, so ask the server.
  const client = await nodeRedis(t);
  await eventually(async () => (await client.keys("keyv*")).length === 1);
  assert.deepEqual(await Array.fromAsync(cache.iterator()), [["long", { n: 1 }]]);
  await cache.clear();
  assert.equal(await cache.has("long"), false);
  assert.deepEqual(errors, []);

  // setMany needs MULTI.
  assert.deepEqual(await cache.setMany([{ key: "many", value: 1 }]), [true]);
  assert.equal(await cache.get("many"), 1);
  assert.deepEqual(errors, []);
});
