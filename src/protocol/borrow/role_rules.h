// When a role may start a run or lose its machine, and what its record then gets. It has no I/O.
#pragma once

#include <optional>

#include "protocol/borrow/role_record.h"

namespace ferry::protocol::borrow {

// Its files have names on no machine that later runs can use.
struct OwedStore {
  JobId run = 0;
  std::string run_name;
  std::string first_node;
};

// Of the runs whose stores have files that the role lacks.
enum class Stores : std::uint8_t { none, of_ended_run, of_live_run };

enum class Start : std::uint8_t {
  on_holder,
  on_any_machine,  // the role has no files
  after_run,       // which has yet to deliver them
  after_recovery,  // that run has ended without doing so
  never,
};

// Where a run's files of one role have got their names.
struct Delivery {
  std::string first_machine;  // of that run's ranks
  std::optional<Holder> to;
  std::string loss;  // if some have not
};

class Role {
 public:
  // The record must outlive this.
  Role(std::string name, const RoleRecord& record, std::vector<OwedStore> owed);

  const RoleFiles& files() const { return files_; }
  // `is_held`: the script still has the recorded holder.
  std::vector<OwedStore> stores_away(bool is_held) const;
  Start judge_start(bool is_held, Stores stores) const;
  // Whether the holder's disk may have files of the role under their names.
  bool may_have_names() const;

  // These give lines for the record.
  std::string on_launch(const Holder& machine) const;
  std::string on_join(const Holder& machine) const;
  // The scheduler has taken the holder before a look at its disk. `copier` has a copy of that.
  std::string on_taken(std::optional<JobId> copier) const;
  // Before the machine leaves its run, after which on_join() names the next. So a failure in
  // between leaves the role without a holder, and never with a wrong one.
  std::string on_departure(const Holder& machine) const;
  std::string on_delivery(JobId run, const Delivery& delivery) const;

 private:
  std::set<JobId> runs_away(bool is_held) const;

  std::string name_;
  const RoleRecord& record_;
  RoleFiles files_;
  std::vector<OwedStore> owed_;
};

}  // namespace ferry::protocol::borrow
