"""The current redis-py, Django's own sessions and cache, and django-redis. These empty the database."""

import os
import unittest

import django.conf
import redis

URL = os.environ["REDIS_URL"]
django.conf.settings.configure(SECRET_KEY="secret", CACHES={
    "default": {"BACKEND": "django.core.cache.backends.redis.RedisCache", "LOCATION": URL},
    "django-redis": {"BACKEND": "django_redis.cache.RedisCache", "LOCATION": URL},
})

from django.contrib.sessions.backends.cache import SessionStore
from django.core.cache import caches


class Current(unittest.TestCase):
    def test_redis_py(self):
        db = redis.Redis.from_url(URL)
        self.assertEqual(db.pipeline().set("a", 1).incr("z").expire("z", 3600).execute(), [True, 1, True])
        with db.lock("lock", timeout=3600) as lock:
            self.assertFalse(db.lock("lock").acquire(blocking=False))
            self.assertTrue(lock.extend(3600) and lock.reacquire())
        self.assertFalse(db.exists("lock"))
        with db.pipeline() as pipe, self.assertRaises(redis.WatchError):
            pipe.watch("a")
            db.set("a", 1)
            pipe.multi()
            pipe.incr("z").execute()
        self.assertEqual(db.get("z"), b"1")

    def test_sessions(self):
        session = SessionStore()
        session["user"] = "ann"
        session.save()
        first = session.session_key
        session.cycle_key()
        session.save()
        self.assertEqual([SessionStore(key).get("user") for key in (first, session.session_key)], [None, "ann"])

    def test_caches(self):
        for cache in caches.all():
            cache.set_many({"hits": 1, "report": [2]}, 3600)
            self.assertEqual(cache.incr("hits"), 2)
            self.assertEqual(cache.get_many(["hits", "report", "none"]), {"hits": 2, "report": [2]})
            cache.delete_many(["hits", "none"])
            self.assertTrue(cache.add("hits", 0))
            cache.clear()
            self.assertEqual(cache.get_many(["hits", "report"]), {})
        for _ in range(2):
            with caches["django-redis"].lock("turn", blocking_timeout=30):
                self.assertFalse(caches["django-redis"].lock("turn").acquire(blocking=False))


unittest.main()
