// Finds out whether a rank waits only for ranks that compute. No credit would end such a wait, so
// its senders can be held back. It is given the time.
//
// A rank that withholds credit asks the ranks that it waits for, and those that wait in turn ask
// theirs. An answer is a stamp that stays the same for as long as that rank gets nowhere, or zero
// if the rank cannot say so. Whatever is unknown counts as a wait for a sender.
#pragma once

#include <map>
#include <memory_resource>
#include <set>
#include <vector>

#include "base/time.h"
#include "rank/endpoint.h"

namespace ferry::rank {

class WaitChain {
 public:
  // Of empty messages on Lane::pmi. They follow the tags of all its other users.
  static constexpr std::uint64_t question_tag = 5;
  static constexpr std::uint64_t answer_tag = 6;

  struct Program {
    std::uint32_t wait = 0;     // the number of its wait for messages; zero if it is in none
    std::uint32_t absence = 0;  // the number of its time outside MPI; zero if it is inside
    std::set<Rank> awaited;     // in that wait; empty if they are not known
  };

  explicit WaitChain(std::pmr::memory_resource& memory) : askers_(&memory), asked_(&memory) {}

  void take(const Label& label, Instant now);

  // Whenever this returns true, call look().
  bool is_due(Instant now, bool withholds_credit) const {
    return !askers_.empty() || (withholds_credit && now >= next_questions_at_);
  }
  std::vector<Label> look(Instant now, const Program& program);  // returns what to send

  bool awaits_slow_ranks(Instant now, std::uint32_t wait) const;

 private:
  struct Asked {
    Instant first_at;
    Instant believed_until;  // it counts as slow until then
    std::uint32_t stamp = 0;
    bool has_called_mpi = false;  // and has not ended the wait, so it may be polling for a sender
    bool owes_answer = false;
  };

  std::pmr::set<Rank> askers_;        // that have yet to get an answer
  std::pmr::map<Rank, Asked> asked_;  // the ranks that wait_ is for
  std::uint32_t wait_ = 0;
  Instant next_questions_at_ = Instant::min();
};

}  // namespace ferry::rank
