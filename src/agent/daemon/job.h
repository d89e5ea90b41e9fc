// All the parts of an agent that serves a job, and the wiring between them.
#pragma once

#include "agent/home/service.h"
#include "base/stream.h"
#include "net/connection.h"
#include "protocol/launch_messages.h"

namespace ferry::agent {

class Job {
 public:
  // Once `on_over` has been called, the job has left nothing on this node and may be dropped.
  Job(net::Loop& loop, protocol::Offer offer, const net::Credentials& credentials,
      home::Service& home_service, net::Task on_over);
  ~Job();

  const protocol::JobSpec& spec() const;
  NodeId self() const;
  bool ending() const;
  // The job's end, if it is that for all nodes.
  std::optional<protocol::tree::Ending> binding_ending() const;

  // Whether the node has taken the offer of a running job, and found no other node of it yet. The
  // job may have ended since.
  bool is_still_looking() const;

  // If the node has given up a job that may still run, its holds. The job may not know of them.
  std::vector<protocol::ledger::Party> unreported_holds() const;

  void start();  // the node's first ranks, unless the job already runs
  void drain(protocol::ledger::Party party, std::string cause);

  // Called when the agent is told to exit. SIGTERM drains the node first. Any other signal stops
  // the job if the job has ranks here.
  void quit(int signal_number);

  void take_step_signal(int number);  // see StepSignals

  void adopt_node(NodeId caller, Incarnation incarnation,
                  std::shared_ptr<net::Connection> connection);
  void adopt_command(std::shared_ptr<net::Connection> connection);
  void adopt_stream(NodeId caller, std::uint64_t ticket, std::unique_ptr<Stream> stream);
  void adopt_link(Fd socket, ByteView unchecked_hello);
  void deliver_key(const std::string& public_key, std::weak_ptr<net::Connection> caller);
  std::vector<protocol::Interface> tell_interfaces(NodeId asker) const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace ferry::agent
