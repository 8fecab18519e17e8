# The cache of Rails. This empties the database.
require "active_support"
require "active_support/core_ext"

def want(got, wanted) = got == wanted || raise("got #{got.inspect}, want #{wanted.inspect}")

cache = ActiveSupport::Cache.lookup_store(:redis_cache_store, url: ENV["REDIS_URL"])
want cache.fetch("report", expires_in: 1.hour) { [1] }, [1]
want cache.fetch("report") { [2] }, [1]
cache.write_multi({ "a" => 1, "z" => 2 })
want cache.read_multi("a", "z", "none"), { "a" => 1, "z" => 2 }
want cache.increment("hits", 3, expires_in: 1.hour), 3
cache.delete_matched("rep*")
want cache.exist?("report"), false
cache.clear
want cache.read_multi("a", "z"), {}
