// Decides, for each collective on one communicator, whether ferry or the MPI library carries it
// out. All ranks must decide alike. So the state here follows only from arguments on which MPI
// makes them agree, and from what they have told each other. Who carries out a call follows
// from where the ranks began, so that no move changes it.
#pragma once

#include <map>
#include <optional>

#include "rank/collectives/plan.h"
#include "rank/mpi/one_sided/library.h"

namespace ferry::rank::mpi::collective_calls {

using collectives::Call;
using collectives::Outcome;
using collectives::Roster;
using one_sided::Address;
using one_sided::Handle;
using one_sided::library;

// Reductions that have the same order of operations.
struct Signature {
  const collectives::Arithmetic* arithmetic = nullptr;
  // These are 0 unless the result depends on the order.
  int function = 0;
  int root = 0;
  std::size_t element_bytes = 0;
  std::size_t bytes = 0;
  std::vector<Address> counts;  // of MPI_Reduce_scatter

  auto operator<=>(const Signature&) const = default;
};

struct KnownReduction {
  std::uint64_t calls = 0;
  std::uint64_t last_call_for_library = 0;
  std::optional<collectives::Order> order;      // empty if the call stays with the library
  std::optional<collectives::Plan> first_plan;  // for the first roster
  std::uint64_t planned_roster = 0;             // of the stages
  std::vector<collectives::Stage> stages;
};

struct KnownReductions {
  std::map<Signature, KnownReduction> by_signature;
  std::int64_t learning_credit = 0;  // each call earns a part of its own cost
};

class Communicator {
 public:
  // Null if all of its collectives are the library's.
  static Communicator* find(Handle raw);

  explicit Communicator(Handle own_handle);
  Communicator(const Communicator&) = delete;
  ~Communicator() { drop_roster(); }

  // Call one of these for each collective whose arguments are valid. They return null if it is the
  // library's. The first is for a call in which each rank waits for all others anyway.
  const Roster* begin_call_of_all(std::size_t bytes, std::size_t librarys_messages = 0);
  // The ranks of a rooted call may give different lengths, so none counts beforehand.
  const Roster* begin_rooted_call();
  void end_broadcast(std::size_t roots_bytes);

  // These need a roster. A reduction's plan must be for the first one.
  bool takes(Call call) const;  // whether ferry carries out this call
  const Roster& first_roster() const { return *first_roster_; }

  bool has_rank(int number) const { return number >= 0 && number < size; }
  Outcome run(Call call);
  bool do_all_agree(bool agrees);
  // Calls the error handler, as the library would.
  int report(const Outcome& outcome) const;
  [[noreturn]] static void stop_for_mismatch();

  const Handle handle;
  const int size;
  const int rank;
  KnownReductions reductions;

 private:
  const Roster* roster() const { return roster_ ? &*roster_ : nullptr; }
  void review_roster();
  void renew_roster();
  void put_off_review();
  void drop_roster();
  template <class Value>
  std::vector<Value> gather(const Value& own);

  // Making a roster takes a few milliseconds, so the first calls are the library's.
  static constexpr std::uint64_t work_between_reviews = 128;

  std::optional<Roster> first_roster_;  // as if no rank had ever moved; set while roster_ is
  std::optional<Roster> roster_;
  bool is_out_of_date_ = false;
  std::uint64_t calls_ = 0;
  std::uint64_t work_ = 0;  // a short call counts 1
  std::uint64_t next_review_ = work_between_reviews;
  std::uint64_t work_between_tries_ = work_between_reviews;
};

inline bool is_intel_mpi = false;

// Lets the library make progress, if a collective has ended since the last call.
void poll_if_owed();

}  // namespace ferry::rank::mpi::collective_calls
