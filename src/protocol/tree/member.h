// One member of the tree: an agent, or the launcher. Events and the time go in, actions come out.
//
// A member attaches to any node that leads to a root with a lower number than its own. With no
// parent it is a root itself: there is no election, because a root does nothing rash, and trees
// that meet merge. A retired agent and the launcher are only ever leaves, the launcher on the root.
//
// member.cpp       events, and what spreads both ways     as_root.cpp    verdicts
// as_child.cpp     heartbeats to the parent               search.cpp     finding a parent
// as_parent.cpp    children                               questions.cpp  asking the root
#pragma once

#include <deque>
#include <functional>
#include <random>
#include <set>
#include <utility>

#include "protocol/tree/judge.h"

namespace ferry::protocol::tree {

struct Send {
  NodeId to = 0;
  Message message;
};
struct Signalled {
  int number = 0;
};
struct Ended {  // once: end the ranks, then call finish()
  Verdict verdict;
};
struct Dismissed {};   // once: nobody will take any more output
struct Released {};    // once, last: the member may go
struct Superseded {};  // another launcher has taken over
struct Absent {
  NodeId node = 0;
};
struct Answered {
  std::uint64_t id = 0;
  std::optional<Answer::Content> content;  // nothing if a Locate was given up
};
struct Retired {};
struct Rerouted {};  // the way to the launcher has changed, and what was on it may be lost
struct Learned {     // for the launcher: once for each event
  history::Event event;
};

using Action = std::variant<Send, Signalled, Ended, Dismissed, Released, Superseded, Absent,
                            Answered, Retired, Rerouted, Learned>;

class Member {
 public:
  // Waking for its children is most of what an idle agent costs. Three levels hold 1,111 nodes.
  static constexpr std::size_t fan_out = 10;
  static constexpr std::size_t children_max = 15;

  // Yields an agent's report and owes_output as they are now. The launcher has none.
  using Sampler = std::function<Record()>;

  // `spec` must outlive the member. The first tick starts it.
  Member(const JobSpec& spec, Identity self, Sampler sampler, Instant now);
  Member(const Member&) = delete;

  std::vector<Action> take_actions() { return std::exchange(actions_, {}); }
  Instant next_tick() const;

  void tick(Instant now);
  void receive(NodeId from, const Message& message, Instant now);
  void trouble(NodeId node, Instant now);  // a connection to it broke, or could not be made
  void stop_job(const Verdict& verdict, Instant now);

  // For an agent.
  void report_now(Instant now);
  void handed_over(Rank rank, Location to, Instant now);  // goes with the next report
  void record(Duration unix_time, history::Event::Content content);
  void note_waiting(double share) { waiting_ = share; }  // goes with the next heartbeat
  void finish(Instant now);
  void retire(Instant now);
  bool is_close_to_verdict() const;  // and so should not retire, as its heir would count anew
  void rejoin(Instant now);
  std::uint64_t ask(const Question::Subject& subject, Instant now);
  void withdraw(std::uint64_t question) { asked_.erase(question); }
  void learn_signals(const SignalLog& log, Instant now);
  Overview guess_overview() const;  // for when the root does not answer

  // For the launcher.
  void signal(int number, Instant now);
  void agent_died(NodeId node, Instant now);

  bool has_given_up() const { return facts_.ending && !facts_.ending->binding; }
  bool sees_every_rank() const { return bulletin_.ranks_accounted == spec_.rank_count(); }
  double least_waiting() const { return bulletin_.least_waiting; }
  // The next hop on the way to the launcher, while there is one.
  std::optional<NodeId> toward_launcher() const;
  std::optional<NodeId> parent() const;
  bool is_attached_to(NodeId node) const { return parent() == node && parent_->incarnation; }
  std::size_t hops_to_root() const { return bulletin_.path.size() - 1; }
  std::size_t child_count() const { return children_.size(); }
  const Facts& facts() const { return facts_; }
  const history::Annals& annals() const { return annals_; }

 private:
  struct Parent {
    NodeId node = 0;
    Instant heard;
    std::optional<Incarnation> incarnation;  // once it has replied
    std::uint64_t acknowledged = 0;
    std::uint64_t history_received = 0;
    std::uint64_t roll_call_answered = 0;
    bool reply_due = false;
    bool troubled = false;
    history::Acquaintance annals;
  };
  struct Child {
    Incarnation incarnation = 0;
    Instant heard;
    std::uint64_t received = 0;
    std::uint64_t history_sent = 0;
    std::uint64_t roll_call = 0;
    double least_waiting = 1;
    NodeId told_root = 0;
    bool told_attended = false;
    bool retired = false;
    bool leaving = false;  // redirected; its word stands until it has a new parent
    bool troubled = false;
    history::Acquaintance annals;
  };
  struct Search {
    Instant since;
    Instant last_round;
    std::uint32_t rounds = 0;
    NodeId cursor = 0;
    std::vector<NodeId> leads;
  };
  struct Asked {
    Question::Subject subject;
    Instant first;
    Instant last;
    bool posed = false;
  };
  struct Held {
    Question question;
    Instant since;
  };

  bool is_launcher() const { return self_.node == launcher_node; }
  bool is_leaf() const { return retired_ || is_launcher(); }
  bool is_root() const { return !parent_ && !is_leaf(); }
  NodeId root() const { return bulletin_.path.front(); }
  void send(NodeId to, Message message) { actions_.emplace_back(Send{to, std::move(message)}); }

  // member.cpp
  void advance(Instant now);
  void settle();
  bool is_sound(const Changes& changes) const;
  void sample();
  void merge(const Facts& facts);
  void merge(const SignalLog& log);
  void merge(const history::Gossip& gossip, history::Acquaintance& neighbour);
  bool owes_events() const { return parent_ && annals_.is_ahead_of(parent_->annals); }
  void end(const Ending& ending);
  void adopt(Bulletin bulletin);
  void release_if_done();

  // as_child.cpp
  void attach(NodeId node);
  void detach();
  void beat();
  void beat_if_needed();
  bool accepts_path(const std::vector<NodeId>& path) const;
  void handle(NodeId from, const Reply& reply);
  void handle(NodeId from, const Redirect& redirect);
  void take_reply(const Reply& reply);

  // as_parent.cpp
  void handle(NodeId from, const Heartbeat& heartbeat);
  void handle(NodeId from, const Goodbye& goodbye);
  bool turns_away(NodeId from, const Heartbeat& heartbeat);
  void reply(NodeId node, Child& child);
  void redirect(NodeId node, std::optional<NodeId> to);
  void shed_surplus();
  void hand_over_children();
  void drop_child(NodeId node);
  void drop_silent_children();
  void tell_children();
  void tell_heirs();
  bool is_heir(NodeId node) const;
  bool roll_call_answered() const;
  double least_waiting_in_subtree() const;

  // search.cpp
  void search();
  bool wants_to_search() const;
  bool probe(NodeId node);  // false if there was no need
  void probe_at_random();
  void sweep();
  void handle(NodeId from, const Probe& probe);
  void handle(NodeId from, const Offer& offer);
  void consider_as_launcher(NodeId from, const Offer& offer);

  // as_root.cpp
  void preside();
  void publish();
  void call_roll();
  std::optional<Ending> judge_loss();
  bool death_is_proved();
  bool may_dismiss() const;
  bool is_left_behind() const;
  void name_absentees();

  // questions.cpp
  void pose(std::uint64_t id, Asked& asked);
  void pose_waiting_questions();
  void repeat_questions(Duration older_than);
  void handle(NodeId from, const Question& question);
  void handle(NodeId from, const Answer& answer);
  void answer_held_questions();
  std::optional<Answer::Content> try_to_answer(const Held& held) const;
  Overview overview(const Ledger& ledger) const;
  void confirm_retirement();

  const JobSpec& spec_;
  const Timing timing_;
  const Identity self_;
  Sampler sampler_;
  std::minstd_rand random_;
  std::vector<Action> actions_;

  // The member's own time stands still while its process does.
  Instant clock_;
  Instant now_;
  Instant last_tick_;
  bool is_behind_ = false;  // the last tick came late
  Instant last_heartbeat_;

  Table table_;
  Record own_;
  double waiting_ = 1;
  std::map<Rank, std::pair<Location, Instant>> handovers_;
  Facts facts_;
  history::Annals annals_;
  Bulletin bulletin_;
  std::optional<Parent> parent_;
  std::set<NodeId> former_parents_;  // to be told goodbye, once the new one has replied
  std::map<NodeId, Child> children_;
  Search search_;
  std::set<NodeId> swept_;  // since the last heartbeat
  bool news_for_parent_ = false;
  bool news_for_children_ = false;
  bool rerouted_ = false;

  std::optional<Judge> judge_;  // while there is no parent
  std::optional<Instant> death_suspected_at_;
  bool death_roll_called_ = false;
  NodeId absentee_cursor_ = 0;
  std::deque<Held> held_;

  std::map<std::uint64_t, Asked> asked_;
  std::uint64_t last_question_ = 0;
  enum class Retirement : std::uint8_t { none, unconfirmed, confirmed };
  Retirement retirement_ = Retirement::none;
  std::uint64_t confirmation_ = 0;  // the question that asks for it
  bool retired_ = false;

  Instant ended_at_;
  Instant launcher_came_at_;
  std::optional<Instant> launcher_lost_at_;
  std::optional<Instant> dismissed_at_;
  bool finished_ = false;
  bool released_ = false;

  std::vector<int> unsent_signals_;
  std::vector<Identity> dead_;
  Instant last_complete_;  // when the launcher's root last accounted for every rank
};

}  // namespace ferry::protocol::tree
