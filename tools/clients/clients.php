<?php
// phpredis, and PHP's sessions.

function check($got, $want) {
    if ($got !== $want) {
        throw new Exception(var_export($got, true) . ", want " . var_export($want, true));
    }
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

// phpredis goes on after MULTI has failed, one command at a time. None may apply.
check($db->multi(), false);
check($db->set("php:a", "2"), false);
$db->rawCommand("DISCARD");
check($db->get("php:a"), "1");
