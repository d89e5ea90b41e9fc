// The machines that are entering the job or leaving it. Each is in the end in the job, or is
// released exactly once.
//
// An order to the root may have been carried out although it has failed. So only the root's own
// spec, fetched afterwards, decides. One round settles all changes that are open at its start, so a
// storm costs few roll calls.
#pragma once

#include "protocol/borrow/borrower.h"
#include "protocol/ledger/entries.h"

namespace ferry::protocol::borrow {

struct Loan {
  std::string machine;
  std::string allocation;  // if a scheduler has lent it
};

class Changes {
 public:
  // Has the root vacate these places, and then brings the spec up to the root's.
  struct BeginRound {  // on_round_ended()
    std::vector<ledger::Replacement> vacated;
  };
  struct Joined {
    Join join;
    Loan loan;
  };
  struct NotJoined {
    Join join;
    Loan loan;
    std::string why;
    bool is_to_release = false;
  };
  struct Left {  // so it is this watch's to release
    NodeId node = 0;
    NodeSpec machine;
  };
  struct NotLeft {  // or another watch has vacated its place
    NodeId node = 0;
  };
  using Action = std::variant<BeginRound, Joined, NotJoined, Left, NotLeft>;

  explicit Changes(const JobSpec& spec) : spec_(spec) {}  // `spec` must outlive this

  void on_join_begun(const Join& join, Loan loan);
  void on_join_ended(const std::string& role, std::optional<std::string> failure);
  void vacate(NodeId node, Duration unix_time);
  // `accepted` are the places that the root has said to have vacated.
  void on_round_ended(const std::set<NodeId>& accepted, bool has_spec_of_root);
  void repeat();  // at intervals, for what a round has left open

  std::vector<Loan> joining() const;
  std::vector<Action> take_actions() { return std::exchange(actions_, {}); }

 private:
  enum class Stage : std::uint8_t { under_way, ended, in_round };

  struct Entry {
    Join join;
    Loan loan;
    Generation before = 0;  // of its place
    Stage stage = Stage::under_way;
    std::optional<std::string> failure;
  };
  struct Exit {
    NodeSpec machine;
    NodeSpec vacated;
    Stage stage = Stage::ended;
  };

  bool is_to_release(const Entry& entry) const;

  const JobSpec& spec_;
  std::map<std::string, Entry> entries_;  // by role
  std::map<NodeId, Exit> exits_;
  bool has_round_ = false;  // nothing is in_round without one
  std::vector<Action> actions_;
};

}  // namespace ferry::protocol::borrow
