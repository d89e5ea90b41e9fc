// Finds out whether a rank's wait may depend on a sender that is held back. It is given the time.
//
// A rank that withholds credit asks the ranks that it waits for, and those ask the ones that they
// wait for. A rank that lacks credit, or cannot tell whom it waits for, answers, and the answer
// goes back the same way. A rank that computes stays silent: no relief would end a wait for that
// one.
#pragma once

#include <memory_resource>
#include <set>
#include <vector>

#include "base/time.h"
#include "rank/endpoint.h"

namespace ferry::rank {

class WaitChain {
 public:
  // Of empty messages on Lane::pmi, whose own have the tag 0.
  static constexpr std::uint64_t question_tag = 1;
  static constexpr std::uint64_t answer_tag = 2;
  static bool has_tag(std::uint64_t tag) { return tag == question_tag || tag == answer_tag; }

  explicit WaitChain(std::pmr::memory_resource& memory) : askers_(&memory), asked_(&memory) {}

  void take(const Label& label);

  // Call this while the program calls MPI. Whenever it returns true, call look().
  bool is_due(Instant now, bool withholds_credit) const;
  // With any_rank among `awaited`, the wait may depend on anybody. Returns what to send.
  std::vector<Label> look(Instant now, bool withholds_credit, const std::set<Rank>& awaited);

  bool may_need_relief(Instant now) const { return is_unexplained_ || now < answer_holds_until_; }

 private:
  // So at most one question is open from one rank to another.
  std::pmr::set<Rank> askers_;
  std::pmr::set<Rank> asked_;
  bool has_new_question_ = false;
  bool has_new_answer_ = false;
  bool is_unexplained_ = true;  // at the last look
  Instant looked_at_ = Instant::min();
  Instant answer_holds_until_ = Instant::min();
};

}  // namespace ferry::rank
