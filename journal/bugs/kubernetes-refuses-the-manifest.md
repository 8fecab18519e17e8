# Kubernetes refused the manifest of 0.5.0 over that of 0.4.0

**Who found it.** An independent review, with an API server of 1.34.

**How it showed.** `kubectl apply` was refused every time, and the set kept `RollingUpdate`. An operator who then changed only the image got the rollout that can take every range down.

**Cause.** The server had given the old set a default `rollingUpdate`. An apply keeps a field that neither file names, and that one is invalid beside `OnDelete`. The test only decoded the file.

**Fix.** The file says `rollingUpdate: null`. The manual also warns that applying it again brings back its count of replicas.

**Test.** The check of the manifest in `tools/deploy` looks for the null. CI has no API server, so the three applies (over 0.4.0, over 0.5.0, and over nothing) were tried by hand on 1.34.
