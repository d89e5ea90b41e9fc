// Contact files: how a command finds a job's agents, and proves that it may talk to them.
//
// The file holds no key, since it may lie on a file server; see job_key.h.
// The launcher and every agent write the same file, $FERRY_HOME/jobs/ID.json, so commands work on
// any of the job's nodes, with or without a shared file system, and after the launcher has gone.
#pragma once

#include <optional>

#include "agent/loopback_host.h"
#include "net/key.h"
#include "protocol/job_spec.h"

namespace ferry::agent {

struct Contact {
  std::string name;
  net::Credentials credentials;
  std::vector<protocol::NodeSpec> nodes;
  std::string release;  // of the ferry that wrote the file; empty unless this was read from one
  std::optional<LoopbackHost> loopback_host;  // from the file of a job with only such addresses

  std::vector<NodeId> all_nodes() const;
  std::optional<NodeId> find_node(std::string_view node_name) const;
  bool learn_from_file();  // true if the file names machines that have replaced some of these
};

// $FERRY_HOME, or ~/.ferry.
std::string ferry_home();

std::string format_job_id(JobId job);

Result<Contact> parse_contact(std::string_view text);  // its credentials are a ticket

std::string jobs_directory();
std::string contact_path(JobId job);

Result<> replace_file(const std::string& path, std::string_view text);  // at once, with mode 600

// False if a whole file is there. That gets only the machines that have replaced some of its own.
Result<bool> write_contact(const Contact& contact);
void update_contact(const Contact& contact);  // likewise, but makes no file that is missing
void remove_contact(JobId job);
// Refusals by other hosts may be a firewall's, so they remove the contact only once they have
// lasted.
void note_refusal(JobId job);
void forget_refusal(JobId job);

// This user's contacts, including stale ones. Each has a ticket if this host lacks its key.
std::vector<Contact> read_contacts();

}  // namespace ferry::agent
