// How commands get a job's key, which must never go to a file server or come from one.
//
// The launcher and every agent store it on their own host: in $FERRY_HOME/keys if that is on the
// host's own disk, and otherwise in /dev/shm. A command elsewhere publishes a new public key, as
// the name of an empty file in $FERRY_HOME/jobs. Only the job's user can make that file, so an
// agent that finds it gives the command the job's key, encrypted to that public key.
#pragma once

#include "net/key.h"

namespace ferry::agent {

Result<> store_key(const net::Credentials& credentials);
Result<net::Key> load_key(JobId job);
void remove_key(JobId job);
void remove_own_key(JobId job);          // leaves a file server's copy
void remove_key_from_memory(JobId job);  // waits for no disk

// A job's end may be taken on another host, which cannot remove the key from this one's memory.
// Once a key is tied to its contact file, it goes when a command here finds that file gone.
void tie_key_to_contact(JobId job, const std::string& contact_path);
void remove_keys_without_contact();

Result<> publish(JobId job, const std::string& public_key);
void withdraw(JobId job, const std::string& public_key);
Result<> check_published(JobId job, const std::string& public_key);

}  // namespace ferry::agent
