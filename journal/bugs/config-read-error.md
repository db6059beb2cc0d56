# One read error at a start kept a service down

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** One `EIO` on `cluster.toml`, the secret or the token ended the node with exit status 2, after which systemd does not restart it.

**Cause.** Every failure to read these files, or the certificate, counted as an invalid configuration.

**Fix.** An error that can pass, such as `EIO` or `EMFILE`, gives exit status 1. The certificate and its key are read in the same way.

**Test.** `ClusterConfigTest.ReadErrorIsNotAnInputError`.
