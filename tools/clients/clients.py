"""redis-py, and the caches of Django and Flask."""

import concurrent.futures
import os
import time
import unittest

import django.conf
import flask
import flask_caching
import redis

URL = os.environ["REDIS_URL"]


class Clients(unittest.TestCase):
    def eventually(self, holds):
        give_up = time.monotonic() + 30
        while not holds():
            self.assertLess(time.monotonic(), give_up, "the key did not expire")
            time.sleep(0.02)

    def test_redis_py(self):
        db = redis.Redis.from_url(URL)
        self.assertTrue(db.set("python:a", 1, nx=True, ex=3600))
        self.assertEqual(db.pipeline(transaction=False).incr("python:a").getset("python:a", 7).ttl("python:a").execute(), [2, b"2", -1])
        self.assertEqual(db.pipeline().set("python:a", 0).incrby("python:a", 7).incr("python:z").execute(), [True, 7, 1])
        with db.lock("python:lock", timeout=3600) as lock:
            self.assertFalse(db.lock("python:lock").acquire(blocking=False))
            self.assertTrue(lock.extend(3600))
        self.assertFalse(db.exists("python:lock"))
        self.assertEqual(db.get("python:a"), b"7")
        self.assertEqual(db.info()["server_name"], "drover")

        keys = sorted(b"python:scan:%d" % i for i in range(100))
        db.mset(dict.fromkeys(keys, "v"))
        self.assertEqual(list(db.scan_iter("python:scan:*")), keys)

    def test_failed_scan(self):
        # The node cannot tell such a scan from one of phpredis, and hiredis quotes only the first byte of what that must get.
        for parser, error in ((redis.connection.PythonParser, "invalid cursor"), (redis.connection.HiredisParser, 'got "E"')):
            db = redis.Redis(connection_pool=redis.ConnectionPool.from_url(URL, parser_class=parser))
            db.set("python:after", "7")
            with self.assertRaisesRegex(redis.RedisError, error):
                db.scan(12345, "python:scan:*")
            self.assertEqual(db.get("python:after"), b"7")
            with self.assertRaisesRegex(redis.ResponseError, "invalid cursor"):
                db.scan(12345, "python:scan:*", count=10)

    def test_django_cache(self):
        django.conf.settings.configure(CACHES={"default": {"BACKEND": "django_redis.cache.RedisCache", "LOCATION": URL}})
        from django.core.cache import cache

        cache.set("report", {"rows": 3})
        self.assertFalse(cache.add("report", None))
        self.assertEqual(cache.get_or_set("hits", 1), 1)
        self.assertEqual(cache.incr("hits"), 2)
        with concurrent.futures.ThreadPoolExecutor(8) as threads:
            self.assertEqual(sorted(threads.map(cache.incr, ["hits"] * 200)), list(range(3, 203)))
        self.assertRaises(ValueError, cache.incr, "none")
        self.assertEqual(cache.incr("misses", 5, ignore_key_check=True), 5)
        self.assertEqual(cache.get_many(["report", "none"]), {"report": {"rows": 3}})
        self.assertTrue(cache.touch("report", 0.2))
        self.eventually(lambda: cache.get("report") is None)
        self.assertEqual(cache.delete_pattern("hit*"), 1)
        with cache.lock("turn"):
            cache.set_many({"many": 1, "more": 2})
        self.assertEqual(cache.get_many(["many", "more", "turn"]), {"many": 1, "more": 2})

    def test_flask_cache(self):
        app = flask.Flask(__name__)
        cache = flask_caching.Cache(app, config={"CACHE_TYPE": "RedisCache", "CACHE_REDIS_URL": URL})
        renders = iter(range(1000))
        app.get("/slow", endpoint="slow")(cache.cached(timeout=3600)(lambda: str(next(renders))))
        app.get("/brief", endpoint="brief")(cache.cached(timeout=1)(lambda: str(next(renders))))
        get = lambda path: app.test_client().get(path).text

        self.assertEqual([get("/slow"), get("/slow"), get("/brief")], ["0", "0", "1"])
        self.eventually(lambda: get("/brief") == "2")
        cache.set_many({"a": 1, "b": 2})
        self.assertEqual(cache.get_many("a", "b"), [1, 2])
        cache.clear()
        self.assertEqual(get("/slow"), "3")


unittest.main()
