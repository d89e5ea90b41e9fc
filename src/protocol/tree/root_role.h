// What a member does while it has no parent. That includes a retired agent or a launcher that finds
// no other node. They must end too, but their ending stops no other member.
#pragma once

#include <deque>

#include "protocol/placement/placer.h"
#include "protocol/tree/children.h"
#include "protocol/tree/job_monitor.h"

namespace ferry::protocol::tree {

class RootRole {
 public:
  RootRole(MemberState& state, Children& children) : state_(state), children_(children) {}

  void begin_term() { job_monitor_.emplace(state_.spec, state_.table, state_.timing, state_.now); }
  void end_term();

  // Only during a term.
  const JobMonitor& job_monitor() const { return *job_monitor_; }
  void note_deaths(const std::vector<Identity>& dead) { job_monitor_->note_deaths(dead); }
  void note_sign_of_life(NodeId node) { job_monitor_->departures().forget(node); }
  void inquire(NodeId node);  // a connection to it has failed
  void hear_of(NodeId node, Finding finding, const std::optional<Ending>& ending);
  void update(const std::vector<Identity>& dead);
  void name_absentees();
  Absent describe_absence(NodeId node) const;
  void hold(Question question);
  std::vector<Answer> take_answers();

  bool is_close_to_job_exit() const;
  bool is_awaited() const { return !held_.empty() || death_suspected_at_; }
  void check_invariants() const;

 private:
  struct Held {
    Question question;
    Instant since;
    bool needs_roll_call = false;  // none has begun since the question came
  };

  void number_step_signals();
  void publish();
  void call_roll();
  void call_roll_if_due();
  bool is_overdue(const Held& held) const;
  std::optional<Ending> check_for_loss();
  bool death_is_proved();
  bool has_nothing_to_tell() const;
  void make_final(Ending& ending);
  bool may_dismiss() const;
  bool is_left_behind() const;
  bool is_abandoned() const;
  bool lost_launcher_with_a_host() const;
  bool has_kept_output_long_enough() const;
  bool has_the_only_status() const;
  bool has_outlived_the_job() const;
  std::optional<Answer::Content> try_to_answer(const Held& held);

  MemberState& state_;
  Children& children_;
  std::optional<JobMonitor> job_monitor_;      // set exactly while there is no parent
  std::optional<Instant> death_suspected_at_;  // only during a term
  bool death_roll_called_ = false;             // a roll call has begun since death_suspected_at_
  RankTable::Counts<RankTable::Absence> suspected_;  // the absences at that time
  std::deque<Held> held_;                            // only during a term; each until it is overdue
  bool heard_of_dismissal_ = false;  // from an agent that has left; implies an ending
  Instant unabandoned_at_;           // the last time at which the ending was not is_abandoned
  placement::Placer placer_;
  std::uint64_t numbered_through_ = 0;  // the table's sequence at the last look for signals
  NodeId absentee_cursor_ = 0;          // the last node checked for absence; below the node count
};

}  // namespace ferry::protocol::tree
