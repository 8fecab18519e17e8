<?php
// phpredis, and PHP's sessions.

function check($got, $want) {
    if ($got !== $want) {
        throw new Exception(var_export($got, true) . ", want " . var_export($want, true));
    }
}

function throws($what, $call) {
    try {
        $got = $call();
    } catch (RedisException) {
        return;
    }
    throw new Exception("$what gave " . var_export($got, true));
}

ini_set("session.save_handler", "redis");
ini_set("session.save_path", "tcp://" . getenv("REDIS_HOST") . ":" . getenv("REDIS_PORT"));
for ($visit = 0; $visit < 3; $visit++) {
    session_start();
    check($_SESSION["visits"] ?? 0, $visit);
    $_SESSION["visits"] = $visit + 1;
    session_write_close();
    $_SESSION = [];
}

$db = new Redis();
$db->connect(getenv("REDIS_HOST"), (int) getenv("REDIS_PORT"));
check($db->set("php:a", "1", ["nx", "ex" => 3600]), true);

check($db->multi()->set("php:a", "2")->discard(), true);
check($db->get("php:a"), "1");

check($db->multi()->incr("php:a")->decr("php:a")->exec(), [2, 1]);

// After an ordinary error, a scan would return false, as at its end.
foreach ([[], ["php:*"], ["php:*", 10]] as $options) {
    $lost = 12345;
    throws("a scan with a lost cursor", fn() => $db->scan($lost, ...$options));
    check($db->get("php:a"), "1");
    foreach (["hScan", "sScan", "zScan"] as $scan) {
        $cursor = null;
        throws($scan, fn() => $db->$scan("php:a", $cursor, ...$options));
        check($db->get("php:a"), "1");
    }
}
$cursor = null;
check($db->scan($cursor, "php:*"), ["php:a"]);
check($db->scan($cursor, "php:*"), false);
