#include "protocol/borrow/role_rules.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace ferry::protocol::borrow {
namespace {

const Holder n1{"8", "n1"};
const Holder n2{"9", "n2"};
const Holder n3{"10", "n3"};

class RoleRules : public testing::Test {
 protected:
  RoleRules() { add(RoleRecord::run(1) + role().on_launch(n1)); }

  Role role() const { return {"r", record, owed}; }
  void add(const std::string& lines) { record = RoleRecord(log += "\n" + lines); }
  void move_on() {
    add(role().on_departure(n1));
    add(role().on_join(n2));
  }

  std::string log;
  RoleRecord record;
  std::vector<OwedStore> owed;
};

TEST_F(RoleRules, ALaunchWaitsForTheStoresOfAMachineThatHasLeft) {
  owed = {{1, "model", "n1"}};
  EXPECT_TRUE(role().stores_away(true).empty());
  move_on();
  EXPECT_EQ(role().stores_away(true).size(), 1);
  EXPECT_FALSE(role().may_have_names());
  owed.clear();
  EXPECT_TRUE(role().may_have_names());
  EXPECT_EQ(role().files().holder, n2);
  EXPECT_EQ(role().judge_start(true, Stores::none), Start::on_holder);
  EXPECT_EQ(role().judge_start(false, Stores::none), Start::never);
}

TEST_F(RoleRules, ARoleWithoutFilesTakesAnyMachine) {
  add(role().on_departure(n1));
  EXPECT_EQ(role().judge_start(false, Stores::none), Start::on_any_machine);
}

TEST_F(RoleRules, AStoreOfALaterStayOnTheSameMachineIsNotAway) {
  move_on();
  add(RoleRecord::run(2) + role().on_launch({"11", "n1"}));
  owed = {{2, "model", "n1"}};
  EXPECT_TRUE(role().stores_away(true).empty());
}

TEST_F(RoleRules, ACopyOfAMachineThatWasTakenCountsUnlessOthersMayHaveWritten) {
  EXPECT_EQ(role().on_taken(1), "");
  EXPECT_NE(role().on_taken({}), "");
  add(RoleRecord::ended(2));
  EXPECT_NE(role().on_taken(1), "");
}

TEST_F(RoleRules, FilesOnTwoMachinesAreLostUntilTheScriptStartsAgain) {
  owed = {{1, "a", "n1"}, {2, "b", "n1"}};
  move_on();
  owed.pop_back();
  add(role().on_delivery(2, {"n1", n3}));
  EXPECT_EQ(role().files().holder, n3);
  owed.clear();
  add(role().on_delivery(1, {"n1", n2}));
  add(role().on_launch(n2));
  EXPECT_EQ(role().judge_start(true, Stores::none), Start::never);
  add(RoleRecord::start());
  EXPECT_EQ(role().judge_start(false, Stores::none), Start::on_any_machine);
}

TEST_F(RoleRules, ARoleThatTheFirstAllocationHasAgainIsNotLost) {
  add(role().on_taken({}));
  add(RoleRecord::anew("r") + role().on_launch(n1));
  EXPECT_EQ(role().judge_start(true, Stores::none), Start::on_holder);
}

TEST_F(RoleRules, ALineThatWasCutOffDoesNotCount) {
  add("named r 9 n");
  EXPECT_EQ(role().files().holder, n1);
}

// One role of a script, with runs side by side, under a scheduler that lends and takes machines.
// Each write has a number. A write to the record may fail, and so may an order to the scheduler.
class ScriptModel {
 public:
  ScriptModel(std::uint64_t seed, bool has_faults) : random_(seed), has_faults_(has_faults) {
    lend();
  }

  void step() {
    constexpr std::array events{&ScriptModel::lend,    &ScriptModel::launch,  &ScriptModel::write,
                                &ScriptModel::write,   &ScriptModel::drain,   &ScriptModel::drain,
                                &ScriptModel::give_up, &ScriptModel::give_up, &ScriptModel::end_run,
                                &ScriptModel::take};
    (this->*events.at(random_() % events.size()))();
  }

  const std::string& log() const { return log_; }
  int launches_after_moves() const { return launches_after_moves_; }
  bool is_lost() const { return record_.files_of("r").state == RoleFiles::State::lost; }

 private:
  using Writes = std::set<int>;

  struct Machine {
    Holder holder;
    Writes disk;
    bool is_held = true;
  };

  struct Run {
    std::vector<std::size_t> machines;  // that it has not vacated, the oldest first
    std::size_t first = 0;
    std::optional<Writes> copy;  // of the first machine's disk, once the ranks have left that
    Writes own;
    bool has_failed = false;  // its store stays owed

    std::size_t place() const { return machines.back(); }
  };

  bool is_unlucky() { return has_faults_ && random_() % 8 == 0; }

  bool add(const std::string& lines) {
    if (!lines.empty() && is_unlucky()) return false;
    record_ = RoleRecord(log_ += lines);
    return true;
  }

  Role role() const {
    std::vector<OwedStore> owed;
    for (const auto& [id, run] : runs_) {
      if (run.copy) owed.push_back({id, "", machines_[run.first].holder.machine});
    }
    return {"r", record_, owed};
  }

  std::pair<const JobId, Run>* pick_run() {
    if (runs_.empty()) return nullptr;
    auto& picked = *std::next(runs_.begin(), static_cast<int>(random_() % runs_.size()));
    return picked.second.has_failed ? nullptr : &picked;
  }

  // Names come again, with empty disks.
  void lend() {
    const std::string name = "n" + std::to_string(random_() % 4);
    const auto has_name = [&](const Machine& each) {
      return each.is_held && each.holder.machine == name;
    };
    if (std::ranges::count_if(machines_, &Machine::is_held) < 2 &&
        std::ranges::none_of(machines_, has_name))
      machines_.push_back({{std::to_string(machines_.size()), name}});
  }

  void launch() {
    const Role now = role();
    auto seat = std::ranges::find(machines_, now.files().holder, &Machine::holder);
    const bool is_held = seat != machines_.end() && seat->is_held;
    const Start start = now.judge_start(
        is_held, now.stores_away(is_held).empty() ? Stores::none : Stores::of_live_run);
    if (!is_held) seat = std::ranges::find_if(machines_, &Machine::is_held);
    if (start > Start::on_any_machine || seat == machines_.end() || runs_.size() > 2) return;
    const JobId id = ++jobs_;
    if (!add(RoleRecord::run(id) + now.on_launch(seat->holder))) return;
    EXPECT_TRUE(std::ranges::includes(seat->disk, confirmed_)) << "a run starts without files";
    const auto first = static_cast<std::size_t>(seat - machines_.begin());
    launches_after_moves_ += first > 0 && !confirmed_.empty() ? 1 : 0;
    runs_[id] = {{first}, first, {}, {++writes_}};
    seat->disk.insert(writes_);
  }

  void write() {
    auto* const picked = pick_run();
    if (picked == nullptr) return;
    Run& run = picked->second;
    run.own.insert(++writes_);
    if (!run.copy) machines_[run.first].disk.insert(writes_);
  }

  void drain() {
    auto* const picked = pick_run();
    if (picked == nullptr) return;
    Run& run = picked->second;
    for (std::size_t next = run.place() + 1; next < machines_.size(); ++next) {
      if (!machines_[next].is_held) continue;
      add(role().on_join(machines_[run.machines.front()].holder));
      if (!run.copy) run.copy = machines_[run.first].disk;
      return run.machines.push_back(next);
    }
  }

  void give_up() {
    auto* const picked = pick_run();
    if (picked == nullptr || picked->second.machines.size() < 2) return;
    auto& [id, run] = *picked;
    const std::size_t old = run.machines.front();
    Machine& machine = machines_[old];
    const Writes copy = old == run.first ? *run.copy : Writes();
    const bool may_have_files = role().files().holder == machine.holder && role().may_have_names();
    if (machine.is_held) {
      if (std::ranges::any_of(runs_,
                              [&](const auto& other) { return other.second.place() == old; }))
        return;
      if (may_have_files && machine.disk != copy) return void(add(RoleRecord::changed("r")));
    } else if (may_have_files &&
               !add(role().on_taken(old == run.first ? std::optional(id) : std::nullopt))) {
      return;
    }
    if (!add(role().on_departure(machine.holder)) || is_unlucky()) return;
    run.machines.erase(run.machines.begin());
    add(role().on_join(machines_[run.machines.front()].holder));
    if (!is_unlucky()) machine.is_held = false;
  }

  void end_run() {
    auto* const picked = pick_run();
    if (picked == nullptr) return;
    auto [id, run] = *picked;
    runs_.erase(id);
    log_ += RoleRecord::ended(id);
    record_ = RoleRecord(log_);
    const std::size_t home = *std::ranges::find_if(
        run.machines, [&](std::size_t each) { return machines_[each].is_held; });
    machines_[home].disk.merge(Writes(run.copy.value_or(Writes())));
    machines_[home].disk.merge(Writes(run.own));
    // Without the record, the launcher exits 125.
    if (!run.copy ||
        add(role().on_delivery(id, {machines_[run.first].holder.machine, machines_[home].holder})))
      confirmed_.merge(run.own);
  }

  void take() {
    const std::size_t index =
        machines_.size() - 1 - random_() % std::min<std::size_t>(machines_.size(), 3);
    if (!has_faults_ || random_() % 4 != 0) return;
    machines_[index].is_held = false;
    std::erase_if(runs_,
                  [&](const auto& run) { return run.second.place() == index && !run.second.copy; });
    for (auto& [id, run] : runs_) run.has_failed |= run.place() == index;
  }

  std::mt19937_64 random_;
  bool has_faults_;
  std::vector<Machine> machines_;
  std::map<JobId, Run> runs_;
  std::string log_;
  RoleRecord record_;
  Writes confirmed_;  // by runs that have ended with 0
  int writes_ = 0;
  JobId jobs_ = 0;
  int launches_after_moves_ = 0;
};

TEST(ScriptModel, NoRunStartsWithoutWhatEarlierRunsHaveWritten) {
  for (const bool has_faults : {false, true}) {
    int launches = 0;
    for (std::uint64_t seed = 0; seed < 4000; ++seed) {
      ScriptModel model(seed, has_faults);
      for (int step = 0; step < 120 && !model.is_lost() && !HasFailure(); ++step) model.step();
      ASSERT_FALSE(HasFailure() || (!has_faults && model.is_lost()))
          << "seed " << seed << ", faults " << has_faults << "\n"
          << model.log();
      launches += model.launches_after_moves();
    }
    EXPECT_GT(launches, 1000);
  }
}

}  // namespace
}  // namespace ferry::protocol::borrow
