# An independent check of revocation, copies from Redis, names and typed input

The check did not write the code. It worked from the documents and the program of `856bec8d`, and read code only after a fault had shown. It used real nodes, Redis 7.0.15 and a stand-in name server on four cores
of a crowded machine, with data in memory. Each scenario ran once. It wrote the fixes below, and nobody else has checked those.

## What broke
| Find | Outcome |
|---|---|
| A copy from a Redis that restarted exited with 0, with 76,038 keys of 100,000 | [Fixed](../bugs/copy-from-redis-skips-keys.md) |
| A growth under a silent name server stopped, and left ranges that one node's death took down | [Fixed in part](../bugs/growth-needs-a-name-server.md) |
| `redis://PASSWORD@HOST`, which redis-cli takes, got `NOAUTH`, and the error showed the password | Fixed |
| Ctrl-C took 29 s while the source was frozen. It never said that the copy was partial | Fixed |
| A copy's first lines of progress claimed up to 466 TiB a second | Fixed |
| A user with just the listed commands could not copy `/3` | The manual lists `SELECT` |
| `certs revoke alice` did not mention that alice still had a password | It says so |

## What is rough, and was left
- A revoked node or command says "bad certificate" or "cut off", although the node's own `ca.crl` may list it. Only the other side's log says "revoked".
- `split --file` takes a line of spaces, and spaces at a line's end, as part of a key, since keys may hold any bytes. So it also takes Latin-1, gzip, and UTF-16 without its mark.
- `--from REDIS://...`, `valkey://...` and a bare `HOST:PORT` are refused, with advice that does not fit.
- `status` does not show that a copy from Redis was interrupted.
- `status` said "7, 0 unavailable, 8 short of replicas".

## What held
| Tried | Seen |
|---|---|
| Revoking a client with an old and a renewed certificate, each busy on the Redis and HTTP ports | All four connections closed within 1.8 s. A saved TLS session did not let them back in |
| `status --watch` with that certificate | Its output stopped within 3 s, and it reported the refusal |
| A revoked node that had not been given the list | It failed `/readyz` and said `TRYAGAIN`, and the others served. With a new certificate, `wait` returned in 3 s, and the old one stayed refused |
| An older list, and half of one, on running nodes. Half of one, and an empty one, at a start | The revocation stayed, and the half was logged. The start was refused, with the reason |
| Unknown names, `../x`, and a bad `--serial` | Each refused, with the reason |
| Copying all 256 keys of one byte, keys of 4 KiB, an empty value, and 152 values of 1 MiB | All equal, in 1 s and 203 MiB |
| A hash with escapes in its name, a stream, an empty key, and a key and a value one byte too long | Refused by name, as quoted text, with nothing written |
| Times to live of 1 ms to 2<sup>62</sup> ms | None of 500 short ones lost its deadline. One of 100 s was 0.14 s late, and the longest became 200 years |
| A million keys of 100 bytes, into one node | 26.5 s, about 7 of them for looking, with 14 s of user CPU and at most 181 MiB in the command |
| Ctrl-C and then `--add`; and the source closing its connections | 200,000 keys of 200,000, both times |
| Passwords that were wrong, missing, escaped, or in the variable. Users that lacked a command or a key | Copied, or refused at once with Redis's reason |
| Three nodes by names, with the server silent for 20 s; six with it answering `SERVFAIL` for 10 s | All 363 looks at `/readyz` passed, as did as many writes |
| A file of split keys, saved in 12 other ways | Nine gave the same ranges, and the empty one was refused. The two with spaces are above |
| 33 spellings of a size, for `move-rate` and `DROVER_MEMORY` | `50 MB`, `50Mi`, `50MB/s` and a no-break space were taken. Commas, quotes, `Mbit` and bare small numbers were refused, with the reason. `50Mb` and `1.000MB` were taken without a question. The values were not read back |

## Scripts and `MULTI`
That program had neither, so these ran on a draft, one at a time, on one node of 512 MiB. None of 22 scripts harmed it, or left it using CPU. Its memory peaked at 195 MiB.

| Tried | Seen |
|---|---|
| `dofile`, `loadfile`, `io` and `require` | None exists |
| Endless loops, also around `pcall`, and a pattern that backtracks | Stopped at 0.5 s. A write before the loop was not applied |
| Gigabytes by `rep`, `..`, tables, `gsub`, `concat`, `cjson`, `format`, `unpack` or the reply. A cycle in the reply, endless recursion, bad syntax, and 400 KB of text | Each refused within about 0.1 s |
| A write, and then `error()` | The write stayed, as is Redis's rule |
| A malformed command in `MULTI`, `MULTI` or `WATCH` inside one, a lone `EXEC`, `DISCARD`, and bad counts of keys | Clear errors, and nothing was written |

**Not tried:** many scripts at once; `rediss://`; a Redis Cluster; another authority's lists; any of this under heavy load.
