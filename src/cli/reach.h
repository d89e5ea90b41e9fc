// How a command finds its job and gets through to an agent.
#pragma once

#include "agent/contact.h"
#include "net/connection.h"

namespace ferry::cli {

using agent::Contact;

// By name or id; with an empty name, the only job that runs. It asks the agents only if several
// contact files fit, so the job that it yields may yet turn out to be over. A job that answers goes
// before those that are out of reach, whose files a loss of power may have left.
Result<Contact> find_job(const std::string& name);

// A job whose nodes are out of reach may well run on, so it counts as running.
bool is_over(const Contact& contact);

// Whether some agent serves a job of that name. Warns of one that is out of reach.
bool job_answers(const std::string& name);

// A connection to an agent that serves the job. Call start() on it to set the handlers.
struct Reached {
  NodeId node = 0;
  std::shared_ptr<net::Connection> connection;
};
using OnReached = std::function<void(Result<Reached>)>;

// The first of the candidates to answer, earlier ones having a head start. If every node of the job
// says that it is over, its contact file is cleared and the error's number is ESRCH.
[[nodiscard]] net::Pending reach_agent(net::Loop& loop, const Contact& contact,
                                       std::vector<NodeId> candidates, OnReached done);
[[nodiscard]] net::Pending reach_any_agent(net::Loop& loop, const Contact& contact, OnReached done);

}  // namespace ferry::cli
