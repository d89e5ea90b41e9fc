// How a command finds its job and gets through to an agent. An agent that has not answered by a
// `limit` counts as silent.
#pragma once

#include <map>

#include "agent/contact.h"
#include "net/connection.h"
#include "protocol/launch_messages.h"

namespace ferry::cli {

using agent::Contact;

// Finds a job by name or id. With an empty name, finds the only job that runs. It asks the agents
// only if several contact files match or this host lacks the key, so the job may still turn out to
// be over. A job that answers is preferred to unreachable jobs, whose files may be left from a loss
// of power. If the job belongs to another release of ferry, that release runs the command instead.
// From `hurry` on, a job that has answered is taken without waiting for silent ones.
Result<Contact> find_job(const std::string& name, Instant limit = never, Instant hurry = never);

// Another release may take a line that this one finds wrong. So a job of that release gets the
// command, and otherwise this says the error and returns the status.
int reject_usage(const std::string& job, const Error& error);

// Asks the job's agents for its key, if the contact has only a ticket.
Result<Contact> with_key(Contact contact, Instant limit = never);

// An older ferry wrote the key where the ticket is now. By path, their texts in today's form.
std::map<std::string, std::string> read_older_contact_files();

// A job whose nodes are unreachable may still run, so it counts as running.
bool is_over(const Contact& contact, Instant limit = never);

// Whether some agent serves a job of that name. Warns if such a job is unreachable.
bool job_answers(const std::string& name);

Result<protocol::JobSpec> fetch_spec(const Contact& contact, Instant limit = never);

// One request to the agent at that address.
Result<protocol::LaunchReply> ask_agent(const protocol::Address& address,
                                        const net::Credentials& credentials,
                                        const protocol::LaunchRequest& request);

// Runs the loop until the work that `start` begins has called back.
template <class T, class Start>
Result<T> await(net::Loop& loop, Start start) {
  std::optional<Result<T>> outcome;
  const net::Pending pending = start([&](Result<T> result) {
    outcome = std::move(result);
    loop.stop();
  });
  while (!outcome) loop.run();
  return std::move(*outcome);
}

// A connection to an agent that serves the job. Call start() on it to set the handlers.
struct Reached {
  NodeId node = 0;
  std::shared_ptr<net::Connection> connection;
  protocol::LaunchReply reply;
};
using OnReached = std::function<void(Result<Reached>)>;

// Connects to the first candidate that answers. Earlier candidates get a head start. If every node
// of the job says that the job is over, the error is of the kind
// job_not_running, and the contact file is removed unless a firewall may have said so. Otherwise,
// for one candidate, it is job_not_served if its agent has not joined the job, and port_closed if
// there is no agent. Its number is EPROTONOSUPPORT for an agent of another version.
[[nodiscard]] net::Pending reach_agent(net::Loop& loop, const Contact& contact,
                                       std::vector<NodeId> candidates, OnReached done,
                                       Instant limit = never);
[[nodiscard]] net::Pending reach_any_agent(net::Loop& loop, const Contact& contact, OnReached done);

// As reach_any_agent(), with another request than a Ping.
[[nodiscard]] net::Pending ask_any_agent(net::Loop& loop, const Contact& contact,
                                         protocol::LaunchRequest request, OnReached done);

}  // namespace ferry::cli
