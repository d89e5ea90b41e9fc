// A script's record of its roles, in $FERRY_HOME, and what it says beside Slurm's queue and the
// logs of stores. All these calls block.
#pragma once

#include "cli/launch/owed_stores.h"
#include "scheduler/members.h"

namespace ferry::cli {

using protocol::borrow::RoleRecord;

Result<RoleRecord> read_role_record(const std::string& first);
Result<> add_to_role_record(const std::string& first, const std::string& lines);

// Adds the lines that `describe` gives for these roles.
using DescribeRole = std::function<std::string(const std::string&, const protocol::borrow::Role&)>;
Result<> update_role_record(const std::string& first, const std::set<std::string>& roles,
                            const DescribeRole& describe);

protocol::borrow::Holder holder_on(const protocol::JobSpec& spec, const protocol::NodeSpec& node);

class ScriptFiles {
 public:
  struct Role {
    protocol::borrow::RoleFiles files;
    bool may_have_names = false;
    protocol::borrow::Stores stores = protocol::borrow::Stores::none;
    protocol::borrow::Start start = protocol::borrow::Start::on_any_machine;
    std::string run;                            // the name of one that has such a store
    const scheduler::Member* member = nullptr;  // on which a launch would start, if one runs
  };

  static Result<ScriptFiles> read(const std::string& first);

  // These point into this object.
  Role role(const std::string& name) const;
  protocol::borrow::Role rules(const std::string& name) const { return {name, record_, owed_}; }
  const RoleRecord& record() const { return record_; }
  const scheduler::Roster& roster() const { return roster_; }

 private:
  std::string first_;
  RoleRecord record_;
  scheduler::Roster roster_;
  std::vector<OwedStore> owed_;
};

// Why no run can start in a role, now or ever.
std::string describe_obstacle(const std::string& name, const ScriptFiles::Role& role);

}  // namespace ferry::cli
