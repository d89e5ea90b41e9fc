// Gives a node's place to another machine.
#pragma once

#include "cli/launch/hosts.h"
#include "cli/reach.h"

namespace ferry::cli {

// A machine that gets a vacant place.
struct Borrowed {
  NodeId like = 0;  // whose role and slots it gets
  std::string allocation;
};

// The job's spec as it will be, or why the machine cannot have the place. A host without a port
// gets one when its agent starts.
Result<protocol::JobSpec> plan_replacement(const Contact& contact, protocol::JobSpec spec,
                                           NodeId node, const Host& host,
                                           const std::optional<Borrowed>& borrowed = {});

// Other agents' may lack the latest machines.
Result<protocol::JobSpec> fetch_spec_of_root(const Contact& contact);

// Takes nodes that are drained or are lost spares out of the job, with one roll call. Returns those
// that the root has accepted.
std::vector<protocol::ledger::Replacement> vacate_places(
    const Contact& contact, std::vector<protocol::ledger::Replacement> places);

// Once the machine's agent answers at `address`: has the root enter the machine and offer it the
// job. An agent that the job turns down is dismissed. Until this call, nothing has changed.
Result<> enter_machine(Contact& contact, NodeId node, protocol::NodeSpec machine,
                       const protocol::Address& address);

// The node that `host` is, if it has taken the place of `old` already.
std::optional<NodeId> find_earlier_success(const Contact& contact, const std::string& old,
                                           const Host& host);

// Repeats a question to the job while that runs, so that a borrowed machine is not released for
// another node's silence, or for a change of the root.
Result<> despite_silence(const Contact& contact, const std::function<Result<>()>& ask_job);

}  // namespace ferry::cli
