# A credential with a relative path travels

**Symptom.** With `X509_USER_PROXY=./proxy`, a drain copies the proxy to the spare.

**Cause.** Only values that begin with a slash were taken for paths.

**Fix.** A relative value is resolved against the program's working directory at the launch.

**Cost.** None.

**Test.** `home/credential-by-relative-path`.

**Found by.** An independent tester (a model).
