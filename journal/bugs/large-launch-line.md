# An `--app` file of 400 parts aborted the launcher

**Symptom.** With an environment of 48 KB, `ferry run` ended with an internal error about `message_bytes_max`.

**Cause**, **Fix** and **Cost** are those of [many-parts](many-parts.md).

**Test.** `control/large-launch-line`.

**Found by.** The reviews of 0432b01.
