// Locks and rate limiters, all of which need Lua.
import assert from "node:assert/strict";
import { once } from "node:events";
import test from "node:test";

import express from "express";
import { rateLimit } from "express-rate-limit";
import Redis from "ioredis";
import { RedisStore } from "rate-limit-redis";
import { RateLimiterRedis, RateLimiterRes } from "rate-limiter-flexible";
import { createClient } from "redis";
import { Mutex } from "redis-semaphore";
import Redlock from "redlock";

const url = process.env.REDIS_URL;
const hour = 3_600_000;

function ioredis(t) {
  const client = new Redis(url);
  t.after(() => client.disconnect());
  return client;
}

const atOnce = (call) => Array.from({ length: 20 }, call);

test("redis-semaphore's Mutex", async (t) => {
  const [mine, theirs] = [0, 1].map(() => new Mutex(ioredis(t), "semaphore", { lockTimeout: hour, acquireAttemptsLimit: 1 }));
  await mine.acquire();
  assert.equal(await theirs.tryAcquire(), false);
  await mine.release();
  assert.equal(await theirs.tryAcquire(), true);
  await theirs.release();
});

test("redlock", async (t) => {
  const client = ioredis(t);
  const locks = new Redlock([client]);
  const lock = await (await locks.acquire(["redlock", "a:redlock"], hour)).extend(3 * hour);
  assert((await client.pttl("a:redlock")) > 2 * hour);
  await assert.rejects(locks.acquire(["a:redlock"], hour, { retryCount: 0 }));
  await lock.release();
  await locks.acquire(["a:redlock"], hour);
});

test("express-rate-limit", async (t) => {
  const client = await createClient({ url }).connect();
  t.after(() => client.destroy());
  const store = new RedisStore({ sendCommand: (...args) => client.sendCommand(args) });
  const app = express().use(rateLimit({ windowMs: hour, limit: 5, store }));
  const server = app.get("/", (_, res) => res.end()).listen(0, "127.0.0.1");
  t.after(() => server.close());
  await once(server, "listening");
  const statuses = await Promise.all(atOnce(async () => (await fetch(`http://127.0.0.1:${server.address().port}/`)).status));
  assert.deepEqual(statuses.sort(), [...Array(5).fill(200), ...Array(15).fill(429)]);
  assert.equal((await store.get("127.0.0.1")).totalHits, 20);
});

test("rate-limiter-flexible", async (t) => {
  const limiter = new RateLimiterRedis({ storeClient: ioredis(t), points: 5, duration: 3600 });
  const results = await Promise.allSettled(atOnce(() => limiter.consume("ann")));
  assert.equal(results.filter((r) => r.value).length, 5);
  assert.equal(results.filter((r) => r.reason instanceof RateLimiterRes).length, 15);
  assert.equal((await limiter.get("ann")).consumedPoints, 20);
  await limiter.block("bob", 3600);
  await assert.rejects(limiter.consume("bob"), (why) => why.msBeforeNext > hour / 2);
  assert.equal(await limiter.delete("ann"), true);
  assert.equal((await limiter.consume("ann")).remainingPoints, 4);
});
