// A job's tree on a made-up clock and network, replayable from a seed.
#pragma once

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <memory>
#include <set>

#include "protocol/tree/member.h"

namespace ferry::protocol::tree {

// A member, and as much of its agent or launcher as it can tell from the real one.
struct Participant {
  std::unique_ptr<Member> member;  // none once the process is gone
  NodeReport report;
  bool owes_output = false;
  std::optional<SignalCounts> step_signals;
  bool paused = false;
  bool refuses_calls = false;                   // while there is no process, but the machine is up
  std::vector<std::function<void()>> deferred;  // until the pause ends
  Instant tick_due = never;

  std::vector<int> signals;
  StepSignalLog step_log;
  std::optional<JobExit> job_exit;       // as it first heard
  std::optional<Ending> detach_outcome;  // as it stood when the member was released
  std::optional<Answer::Content> answer;
  std::vector<Duration> waits;  // from Waiting
  bool wait_is_over = false;
  std::string awaited_output;
  std::set<NodeId> absentees;
  std::set<NodeId> addressees;
  bool retired = false;
  bool superseded = false;
  bool goes_off_when_retired = false;
  std::uint64_t answers = 0;
  std::uint64_t messages_received = 0;
  std::uint64_t bytes_received = 0;
};

class World {
 public:
  struct Shape {
    NodeId nodes = 4;
    std::vector<NodeId> hosts;  // the nodes that start with ranks; by default all
    Rank ranks_per_host = 2;
    Duration node_timeout = 8s;
    std::uint64_t seed = 1;
  };

  explicit World(const Shape& shape);  // and runs until the job is under way

  Participant& operator[](NodeId node) { return participants_[node]; }
  Participant& launcher() { return participants_[launcher_node]; }
  Instant now() const { return now_; }
  std::uint64_t draw(std::uint64_t limit) { return random_() % limit; }

  // Calls event(member, now) if that process lives, as soon as it runs.
  void apply(NodeId node, const std::function<void(Member&, Instant)>& event);
  void run_for(Duration duration);
  bool run_until(const std::function<bool()>& condition, Duration limit);

  void start(NodeId node);  // a new life, without ranks
  void kill(NodeId node);
  void power_off(NodeId node);
  void pause(NodeId node) { participants_[node].paused = true; }
  void resume(NodeId node);
  void cut(NodeId from, NodeId to) { cuts_.emplace(from, to); }
  void separate(const std::set<NodeId>& side);
  void heal() { cuts_.clear(); }

  void exit_ranks(NodeId node);
  void exit_all_ranks();
  void move_ranks(NodeId source, NodeId destination);  // to be reported with the next heartbeats
  void drain(NodeId node, NodeId destination);
  Overview cluster_view(NodeId asker);

  void trace(NodeId node, std::string_view event) const;  // if FERRY_LOG is debug

  bool anyone_ended();
  bool all_gone();
  JobExit outcome();  // runs until the launcher is done

  JobSpec spec;
  Timing timing;
  std::uint32_t loss_percent = 0;
  std::set<NodeId> searchers;  // the nodes that have sent a probe
  bool agents_stand = false;   // an agent outlasts its job, and can tell of its end
  Duration latency_max = 2ms;

 private:
  void at(Instant instant, std::function<void()> event);
  void carry_out(NodeId node, const Action& action);
  void transmit(NodeId from, const Send& send);
  void inquire(NodeId asker, NodeId node);
  void end_ranks(NodeId node);

  std::mt19937_64 random_;
  Instant now_;
  std::multimap<Instant, std::function<void()>> events_;
  std::map<NodeId, Participant> participants_;
  std::set<std::pair<NodeId, NodeId>> cuts_;
  std::map<std::pair<NodeId, NodeId>, Instant> last_arrivals_;
  Incarnation launchers_ = 0;
};

}  // namespace ferry::protocol::tree
