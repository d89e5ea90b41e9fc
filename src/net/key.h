// Secrets. Agents are started with a root key; each job's key is derived from that and its id.
#pragma once

#include <array>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/result.h"
#include "protocol/ids.h"

namespace ferry::net {

using Signature = std::array<std::byte, 32>;

class Key {
 public:
  static Key random();
  static Result<Key> from_hex(std::string_view text);

  // From a file of this user or root that nobody else can read: 64 hex digits, or any secret of 16
  // bytes or more.
  static Result<Key> load(const std::string& path);

  std::string to_hex() const;
  ByteView bytes() const { return bytes_; }
  Key for_job(JobId job) const;

  // Of a job's key. It may lie on a file server, because it opens only a request for that key.
  Key ticket() const;
  bool has_ticket(const Key& ticket) const;

  // The permit to give that job to agents. The job's own key must not be enough for that, because
  // it is stored in files and outlasts the job.
  Signature permit_for(JobId job) const;

  // HMAC-SHA256. A signature made for one purpose is worthless for another.
  Signature sign(std::string_view purpose, ByteView message) const;

 private:
  std::array<std::byte, 32> bytes_{};
};

bool equal_in_constant_time(const Signature& left, const Signature& right);

// Hex digits by which to recognise a permit, and from which nobody can make it.
std::string digest_of_permit(const Signature& permit);

// What it takes to talk to a job's agents.
struct Credentials {
  JobId job = 0;
  Key key;  // the job's own, or its ticket
  bool is_ticket = false;
};

// What an agent is started with. One that rejoins a running job has only that job's key, because
// the root key is kept in no file.
struct AgentKey {
  Key key;
  std::optional<JobId> only_job;  // if set, `key` is that job's key, and not the root key
  std::string permit_digest;      // of that job

  Key for_job(JobId job) const { return job == only_job ? key : key.for_job(job); }
};

}  // namespace ferry::net
