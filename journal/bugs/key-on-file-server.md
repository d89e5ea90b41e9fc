# A `FERRY_HOME` on a file server showed the job's key to the network

**Symptom.** The contact file held the job's key, and went to the server like any other file. Whoever read that traffic could run code in the job.

**Cause.** The default is `~/.ferry`, and most home directories are on NFS without encryption.

**Fix.** The contact file has a ticket in place of the key. The launcher and the agents keep the key on their own hosts. A command elsewhere proves that it is the
user's by making a file in `$FERRY_HOME/jobs`, whose name is a new public key, and an agent encrypts the job's key to that. [Security](../../docs/reference/security.md#keys) has the rules.
The key has a file of its own even on a local disk, since that disk may be exported.

A root key that the user has put on a file server is still read from there. It crossed the network when it was written. A refusal of a key file that is not on a local
file system was tried and dropped. The case passed, but a standing agent then did not start with the default key in a shared home directory. The kind of a file system does not tell whether it
encrypts, and no refusal can call back a key that has been written. It is [now refused](root-key-on-file-server.md).

**Cost.** A command on another host takes one more call. It must be able to make an empty file in `$FERRY_HOME`, and some agent must see that directory. An agent that is
killed can leave 64 bytes in `/dev/shm`. The contact file has changed, and there are two new messages.

**Test.** `security/key-on-file-server`, `security/key-on-login-node`, and `test_security.py -k gets_the_key`.

**Found by.** A review of security.
