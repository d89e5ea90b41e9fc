// Starts a planned job on all its nodes, or on none.
#pragma once

#include "agent/host_duty.h"
#include "cli/launch/own_agents.h"
#include "cli/launch/plan.h"

namespace ferry::cli {

// Each call runs the loop until it is done.
class Launch {
 public:
  using AmendSpec = std::function<void(protocol::JobSpec&)>;  // once the agents run

  Launch(net::Loop& loop, Plan plan);

  // After an error nothing is left running.
  Result<> start(const AmendSpec& amend);
  void cancel(Error why);  // from a handler, during start()

  // Starts `ferry watch` if the job has a use for it. It lasts as long as the job.
  void start_watch();

  // Once the job has ended.
  void await_agents();

  const protocol::JobSpec& spec() const { return spec_; }
  const net::Credentials& credentials() const { return credentials_; }
  OwnAgents& agents() { return agents_; }

 private:
  Result<> start_agents_and_ranks(const AmendSpec& amend);
  Result<> limit_to_common_cpu();
  std::function<void(Result<>)> on_step_done();
  Result<> await_step();

  net::Loop& loop_;
  bool common_cpu_;
  protocol::JobSpec spec_;
  net::Key root_key_;
  net::Credentials credentials_;
  OwnAgents agents_;
  agent::HostDuty duty_;
  std::optional<Result<>> step_outcome_;
};

}  // namespace ferry::cli
