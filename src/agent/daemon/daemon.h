// The agent process: it accepts all connections, and owns the job that it serves. It is first idle,
// then reserved by an offer, then serving.
#pragma once

#include <deque>
#include <map>

#include "agent/daemon/cpu_survey.h"
#include "agent/daemon/job.h"
#include "agent/daemon/offering.h"
#include "agent/health/local_drain_socket.h"
#include "agent/host_duty.h"
#include "net/listener.h"
#include "net/worker.h"

namespace ferry::agent {

class Daemon {
 public:
  enum class Lifetime : std::uint8_t {
    standing,  // serves one job after another
    one_job,   // stops the loop when its job is over, or if no job is offered
  };

  // With a name, the agent serves only as the node of that name. Without a name, it serves as any
  // node whose address is the agent's own.
  Daemon(net::Loop& loop, Fd socket, const net::AgentKey& key, Lifetime lifetime,
         std::string name = "");

  // Stops the loop, after Job::quit() has dealt with the job.
  void shut_down(int signal_number);
  void take_step_signal(int number) {
    if (job_) job_->take_step_signal(number);
  }

 private:
  using ConnectionPointer = std::shared_ptr<net::Connection>;

  struct Reservation {
    protocol::Offer offer;
    ConnectionPointer parent;
    std::unique_ptr<Offering> others;
    bool accepted = false;
    int awaited_answers = 1;
    std::unique_ptr<net::Worker> seal_check;
  };

  net::Listener::Handlers listener_handlers();
  void await_offer();
  void time_out_after(Duration timeout, const char* what);
  Job* serving(const net::Callee& callee);
  Job* start_if_reserved(const net::Callee& callee);

  void adopt_other_command(const net::Callee& callee, ConnectionPointer connection);
  void close_other_command(const ConnectionPointer& connection);
  void handle_other_command(const net::Callee& callee, const ConnectionPointer& connection,
                            net::Topic topic, ByteView bytes);
  void handle_ticket(const net::Callee& callee, const ConnectionPointer& connection,
                     const protocol::LaunchRequest& request);
  void handle_launch_request(const net::Callee& callee, ConnectionPointer connection,
                             protocol::LaunchRequest request);
  void survey_cpus(JobId job, const protocol::AskCpu& question, const ConnectionPointer& asker);
  void handle_home(const net::Callee& callee, ConnectionPointer connection,
                   const home::Message& message);
  void consider(const net::Callee& callee, ConnectionPointer connection, protocol::Offer offer);
  std::optional<protocol::Declined> objection_to(const protocol::Offer& offer) const;
  bool gives_way_to(const protocol::Offer& offer) const;
  bool is_permitted(const protocol::Offer& offer) const;
  std::optional<protocol::Declined> check_identity(const std::string& node,
                                                   const net::Callee& callee,
                                                   const net::Connection& connection) const;
  void reserve(ConnectionPointer parent, protocol::Offer offer);
  void start_reserved();
  void answer_parent(const Result<>& outcome);
  void serve(protocol::Offer offer);
  void become_idle();
  void show_return_duty();
  void stop_if_done();
  std::optional<protocol::tree::Ending> ending_of(JobId job) const;

  net::Loop& loop_;
  net::AgentKey key_;
  Lifetime lifetime_;
  std::string name_;
  // Connections of commands for any other job than the current one.
  std::list<ConnectionPointer> other_commands_;
  std::list<std::optional<CpuSurvey>> cpu_surveys_;  // each ends by its timeout
  std::optional<Reservation> reservation_;
  home::Service home_;
  std::unique_ptr<Job> job_;
  bool is_done_ = false;  // with its one job, or with waiting for one
  bool is_quitting_ = false;
  bool must_quit_ = false;  // even if files wait to go home
  JobId last_job_ = 0;
  Instant last_job_ended_;
  // For the nodes that were hung or cut off when these jobs ended. The latest endings_max.
  std::deque<std::pair<JobId, protocol::tree::Ending>> endings_;
  std::map<JobId, std::vector<Party>> unreported_holds_;  // for the jobs that it may rejoin
  std::optional<StandingDrainSocket> drain_socket_;
  HostDuty return_duty_;
  net::Timer idle_after_;
  net::Timer quit_after_{loop_};
  net::Pending echo_;
  net::Listener listener_;
};

}  // namespace ferry::agent
