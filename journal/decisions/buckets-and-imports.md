# Guarded buckets, and a way in from Redis

## The problem
Against a stand-in with the rules that other stores' users have reported, every backup failed if the bucket had Object Lock, or a policy that demands encryption. And someone with data in Redis, or in the first
build of Drover, had no way in but a script of their own.

## Buckets
| Choice | The other way | Why not |
|---|---|---|
| `Content-MD5` with each put | `x-amz-checksum-sha256`, which we have already | Not every service that speaks S3 takes it, and backups that work today must go on working. None was tried |
| Encryption is asked for only with `DROVER_S3_ENCRYPTION` | Ask for `AES256` always, or after a refusal | That overrides a bucket's own KMS key, so a backup could silently get weaker protection |

**A wrong turn.** The first version hashed the content through the reader that paces a backup, which would have halved its rate. No test noticed; reading the caller did.

## From Redis
| Choice | The other way | Why not |
|---|---|---|
| `SCAN`, `GET` and `PTTL`, from the command's machine | Act as a replica, and read the RDB stream | Hosted services forbid `PSYNC`, and the first build of Drover has none. It would give one instant, which this does not |
| Two passes, of which the first only looks | One | A hash among the last keys would leave a half-filled cluster. The first pass also gives the progress its total |
| Put each key only if it is absent | Refuse clients meanwhile, as the restore of a backup does | Only nodes may write past that bar. And this makes `--add` safe, which resumes a copy and joins the shards of a Redis Cluster |
| The time left | The deadline as a date | That would compare two machines' wall clocks |

The first build has no `SCAN`, so it is read with `RANGE`. The tests are `TestARestoreCopiesARunningRedis` and `TestARestoreCopiesAClusterOfTheFirstBuild`, against the real programs.

On a busy machine the first of those failed: the client refused writes as an overload, and the copy gave up. It offers them again.
