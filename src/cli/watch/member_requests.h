// What a watch asks of Slurm for the machines that its job wants, and for those that it is done
// with. Any order may fail, or succeed without an answer. So this machine compares what is wanted
// with the queue, and repeats an order until the queue shows its effect.
//
// Its driver carries the actions out one after another, and calls take_actions() after every event.
#pragma once

#include "protocol/borrow/changes.h"
#include "scheduler/members.h"

namespace ferry::cli {

class MemberRequests {
 public:
  using Ask = protocol::borrow::Ask;
  using Names = std::vector<std::string>;

  struct ReadQueue {};  // on_queue()
  struct Submit {       // on_submitted(). It answers the wish, as do the next two
    Ask wish;
    scheduler::Roster roster;
    Names excluded;
  };
  struct Offer {
    scheduler::Member member;
  };
  struct Refuse {
    std::string role;
    std::string reason;  // as in Borrower::on_refusal()
  };
  struct Exclude {  // on_exclusion_failed(), or nothing
    scheduler::Member member;
    Names excluded;
  };
  struct EndDoubles {
    Names allocations;
  };
  struct EndUnused {  // on_in_use() for each that a later or another run needs
    std::set<std::string> allocations;
  };
  using Action = std::variant<ReadQueue, Submit, Offer, Refuse, Exclude, EndDoubles, EndUnused>;

  explicit MemberRequests(const protocol::JobSpec& spec) : spec_(spec) {}  // which outlives it

  void ask(const Ask& wish);
  void withdraw(const std::string& role);
  void look() { wants_look_ = true; }  // for the driver's own sake
  void note_joined(const std::string& allocation) { joined_.insert(allocation); }
  // The job may have given this member up already, though it has not been released.
  void note_leaving(const std::string& allocation) { leaving_.insert(allocation); }
  void release(const std::string& allocation, Instant now);

  void tick(Instant now);
  // `unfit` are the machines that the script must not get.
  void on_queue(const Result<scheduler::Roster>& roster, const std::set<std::string>& unfit,
                Instant now);
  void on_submitted(const std::string& role, const Result<std::string>& allocation, Instant now);
  void on_exclusion_failed(const std::string& role) { roles_[role].excluded.clear(); }
  void on_in_use(const std::string& allocation) { spent_.erase(allocation); }

  Instant deadline() const;
  std::vector<Action> take_actions() { return std::exchange(actions_, {}); }

 private:
  struct Role {
    enum class State : std::uint8_t { idle, asked, answered, withdrawn };
    State state = State::idle;
    Ask wish;
    Names excluded;                    // from its request, as far as is known
    std::set<std::string> requested;   // by this watch, and not yet seen in the job
    std::set<std::string> known;       // the role's members in the last queue
    std::optional<Instant> doubt_end;  // until then, a request that has failed may still appear
  };

  bool is_in_job(const scheduler::Member& member) const;
  Names find_excluded(std::set<std::string> unfit) const;
  void follow(const std::string& name, Role& role, const scheduler::Roster& roster, Instant now);
  void answer(Role& role, const scheduler::Roster& roster, const Names& excluded);
  void end_spent(const scheduler::Roster& roster);

  const protocol::JobSpec& spec_;
  std::map<std::string, Role> roles_;
  std::set<std::string> joined_;  // until the spec has them
  std::set<std::string> leaving_;
  std::set<std::string> spent_;  // allocations, until the queue lacks them
  bool wants_look_ = false;
  bool is_reading_ = false;
  Instant read_at_;
  Instant next_review_ = never;  // of withdrawn roles and of spent_
  Duration review_delay_{};
  std::vector<Action> actions_;
};

}  // namespace ferry::cli
