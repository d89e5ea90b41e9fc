// The lives of a job's stores: moves, the return and `ferry recover`, with a fault after any step.
// The table, each decision about a store and the verdict are the real ones.
#include <fmt/core.h>

#include <algorithm>
#include <list>
#include <random>
#include <utility>

#include "protocol/home/store_life.h"
#include "protocol/home/verdict.h"
#include "simulator/campaign.h"

namespace ferry::simulator {
namespace {

using namespace protocol::home;
using enum StoreStage;

constexpr std::size_t store_ranks = 2;
constexpr JobId job = 1;
using Versions = std::array<int, store_ranks>;  // of each rank's own file

// A node or the launcher. Its log is written in the background.
struct Party {
  std::string name;
  StoreTable memory;
  StoreEntries backlog;
  StoreEntries log;
  bool is_up = true;
  bool has_disk = true;
  std::uint64_t disk = 1;

  void note(const StoreEntries& entries) {
    if (is_up) std::ranges::copy(memory.merge(entries), std::back_inserter(backlog));
  }
  void flush() { std::ranges::copy(std::exchange(backlog, {}), std::back_inserter(log)); }
  void crash() { memory = {}, backlog = {}, is_up = false; }
};

struct Store {
  Party* holder = nullptr;
  StoreEntry entry;
  Versions files{};
  bool is_active = false;
  bool exists = true;
};

class Site {
 public:
  explicit Site(std::uint64_t seed) : random_(seed) {}

  // Empty if all has held.
  std::string run() {
    for (int move = 0; move < 5 && runs_; ++move) move_ranks(1 + random_() % 3, any_node());
    runs_ = false;
    for (Party& node : nodes_) work_through(node, {});
    for (int round = 0; round < 3; ++round) recover({});
    if (is_home_at_risk_ && one_in(2)) return lose_home(), violation_;
    has_faults_ = false;
    for (int round = 0; round < 2; ++round) recover({.drops_copies = true});
    require(has_lost_disk_ || all_logs().open().empty(), "a record never closes");
    require(std::ranges::none_of(stores_, &Store::exists), "a store is never removed");
    return violation_;
  }

 private:
  bool one_in(unsigned count) { return random_() % count == 0; }
  bool strikes(unsigned count) { return has_faults_ && one_in(count); }
  Party& any_node() { return nodes_[random_() % nodes_.size()]; }
  Party& node_of(Rank rank) { return places_[rank] ? *places_[rank]->holder : nodes_[0]; }

  void require(bool holds, const char* otherwise) {
    if (!holds && violation_.empty()) violation_ = otherwise;
  }

  StoreTable all_logs() const {
    StoreTable table;
    table.merge(launcher_.log);
    for (const Party& node : nodes_) table.merge(node.log);
    return table;
  }

  void check() {
    const StoreEntries open = all_logs().open();
    for (Rank rank = 0; rank < store_ranks; ++rank) {
      if (home_[rank] == synced_[rank] || is_lost_[rank]) continue;
      const auto has_it = [&](const Store& store) {
        return store.exists && store.is_active && store.files[rank] == synced_[rank];
      };
      const auto has_it_on_record = [&](const Store& store) {
        return has_it(store) && std::ranges::count(open, store.entry.path, &StoreEntry::path) > 0;
      };
      require(std::ranges::any_of(stores_, has_it), "a synced version is gone");
      require(std::ranges::any_of(stores_, has_it_on_record), "a synced version is on no record");
    }
  }

  // All that may happen between two steps.
  void step() {
    for (Rank rank = 0; runs_ && rank < store_ranks; ++rank) {
      if (!is_frozen_[rank]) (places_[rank] ? places_[rank]->files : home_)[rank] = ++synced_[rank];
    }
    launcher_.note(any_node().memory.for_report());
    if (one_in(3)) (one_in(3) ? launcher_ : any_node()).flush();
    if (runs_ && one_in(3)) forget(one_in(3) ? launcher_ : any_node());
    if (strikes(30)) launcher_.crash();
    if (strikes(10)) crash(any_node());
    check();
  }

  // As StoreLog does, but with no regard for how recent a copy is.
  void forget(Party& party) {
    party.memory.forget_spent_copies({});
    std::set<std::uint64_t> open_elsewhere;
    for (const Party* other : {&launcher_, nodes_.data(), &nodes_[1], &nodes_[2]}) {
      if (other == &party || !shares_logs_) continue;
      for (const StoreEntry& entry : table_of(other->log).open()) open_elsewhere.insert(entry.copy);
    }
    StoreTable table = table_of(party.log);
    table.forget_spent_copies(open_elsewhere);
    std::erase_if(party.log, [&](const StoreEntry& entry) { return !table.knows(entry); });
  }

  static StoreTable table_of(const StoreEntries& log) {
    StoreTable table;
    table.merge(log);
    return table;
  }

  void crash(Party& node) {
    node.crash();
    for (Rank rank = 0; rank < store_ranks; ++rank) runs_ &= &node_of(rank) != &node;
    if (!one_in(6)) return;
    ++node.disk;
    has_lost_disk_ = true;
    for (Store& store : stores_) store.exists &= store.holder != &node;
    for (Rank rank = 0; rank < store_ranks; ++rank)
      is_lost_[rank] |= places_[rank] && places_[rank]->holder == &node;
  }

  void lose_home() {
    for (Rank rank = 0; rank < store_ranks; ++rank) is_lost_[rank] |= places_[rank] == nullptr;
    home_ = {};
    check();
  }

  // `mask` has a bit for each rank. Those that share their files with the first of them go.
  void move_ranks(unsigned mask, Party& destination) {
    const Rank first = std::countr_zero(mask);
    Party& source = node_of(first);
    if (&source == &destination) return;
    for (Rank rank = 0; rank < store_ranks; ++rank)
      is_frozen_[rank] = (mask >> rank) % 2 == 1 && places_[rank] == places_[first];
    const StoreEntry copy{.job = job,
                          .holder = destination.name,
                          .copy = stores_.size() + 1,
                          .was_used = true,
                          .arrived_used = true};
    source.note({copy});
    step();
    destination.is_up = true;
    Store& store = arrive(copy, destination, places_[first] ? places_[first]->files : home_);
    if (runs_ && destination.is_up && !one_in(4)) {
      commit(copy, source, places_[first], store);
    } else {
      abort(copy, source, store);
    }
  }

  Store& arrive(StoreEntry entry, Party& destination, Versions files) {
    entry.path = fmt::format("/{}", entry.copy);
    entry.disk = destination.disk;
    Store& store = stores_.emplace_back(Store{&destination, entry, files});
    destination.note({entry});
    destination.flush();
    step();
    store.is_active = destination.is_up;
    step();
    return store;
  }

  void abort(const StoreEntry& copy, Party& source, Store& store) {
    if (runs_) source.note({at_stage(copy, obsolete)});
    is_frozen_ = {};
    step();
    if (store.holder->is_up) store.exists = false;
    store.holder->note({at_stage(store.entry, removed)});
  }

  void commit(StoreEntry copy, Party& source, Store* left, Store& store) {
    for (Rank rank = 0; rank < store_ranks; ++rank) {
      if (!std::exchange(is_frozen_[rank], false)) continue;
      copy.ranks.push_back({rank, ++epochs_[rank]});
      places_[rank] = &store;
    }
    store.holder->note({at_stage(copy, live)});
    step();
    source.note({at_stage(copy, live)});
    step();
    if (left && std::ranges::count(places_, left) == 0) discard(*left);
  }

  void discard(Store& store) {
    Party& holder = *store.holder;
    holder.note({at_stage(store.entry, obsolete)});
    holder.flush();
    step();
    if (!holder.is_up || strikes(8)) return;
    store.exists = false;
    step();
    holder.note({at_stage(store.entry, removed)});
  }

  // The ledgers let the later of two versions win.
  void deliver(Store& store, const Waivers& waivers) {
    Party& holder = *store.holder;
    if (strikes(4)) return holder.note({at_stage(store.entry, stranded)});
    for (Rank rank = 0; rank < store_ranks; ++rank)
      home_[rank] = std::max(home_[rank], store.files[rank]);
    step();
    const bool stays =
        stays_as_second_copy(holder.memory.latest(store.entry), is_home_at_risk_, waivers);
    const StoreStage stage = stage_after(stays ? Receipt::at_risk : Receipt::lasting);
    stage == obsolete ? discard(store) : holder.note({at_stage(store.entry, stage)});
  }

  Sighting sight(const Party& node, const StoreEntry& entry, Store& store) {
    if (entry.is_whole_copy()) return Sighting::absent;
    if (!node.has_disk || entry.disk != node.disk) return Sighting::disk_absent;
    store.exists &= store.is_active;
    if (!store.exists) return Sighting::absent;
    if (strikes(5)) return one_in(2) ? Sighting::busy : Sighting::unreadable;
    return Sighting::found;
  }

  void work_through(Party& node, const Waivers& waivers) {
    for (const StoreEntry& entry : node.memory.open()) {
      if (!node.is_up || entry.holder != node.name) continue;
      Store& store = *std::next(stores_.begin(), static_cast<std::ptrdiff_t>(entry.copy) - 1);
      const StoreStep next = next_step(entry, sight(node, entry, store), waivers);
      require(next != StoreStep::deliver || entry.stage < kept, "an obsolete store is applied");
      if (next == StoreStep::deliver) deliver(store, waivers);
      if (next == StoreStep::verify && is_needed_again(entry, false, waivers))
        deliver(store, waivers);
      if (next == StoreStep::remove) discard(store);
      if (next == StoreStep::close) node.note({at_stage(entry, stage_when_lost(entry))});
      node.flush();
      step();
    }
  }

  // The verdict gets no reports, so it must be right by the table alone.
  void recover(const Waivers& waivers) {
    StoreTable table = shares_logs_ ? all_logs() : StoreTable();
    table.merge(launcher_.log);
    for (Party& node : nodes_) {
      node.is_up |= !strikes(3);
      node.has_disk = !strikes(4);
      if (!node.is_up) continue;
      node.memory.merge(node.log);
      node.memory.merge(table.all());
      work_through(node, waivers);
      table.merge(node.memory.all());
    }
    const bool has_seen_all = shares_logs_ || std::ranges::all_of(nodes_, &Party::is_up);
    if (has_seen_all && home_ != synced_) {
      require(!judge({}, table, Detail::all).is_complete, "status 0 beside outdated files");
      require(std::ranges::any_of(table.owed(), outdates_first_node), "a job may read old files");
    }
    launcher_.log = table.all();
  }

  std::mt19937_64 random_;
  const bool shares_logs_ = one_in(2);
  const bool is_home_at_risk_ = one_in(3);
  std::array<Party, 3> nodes_{{{"n0"}, {"n1"}, {"n2"}}};
  Party launcher_;
  std::list<Store> stores_;
  std::array<Store*, store_ranks> places_{};  // null at the real paths of n0
  std::array<Epoch, store_ranks> epochs_{};
  std::array<bool, store_ranks> is_frozen_{};
  std::array<bool, store_ranks> is_lost_{};  // with the only disk that had its last version
  Versions home_{};
  Versions synced_{};
  bool runs_ = true;
  bool has_faults_ = true;
  bool has_lost_disk_ = false;
  std::string violation_;
};

}  // namespace

bool try_stores(std::uint64_t first, std::uint64_t count) {
  for (std::uint64_t seed = first; seed < first + count; ++seed) {
    const std::string violation = Site(seed).run();
    if (violation.empty()) continue;
    fmt::print("violation in the stores of seed {}: {}\n", seed, violation);
    return false;
  }
  fmt::print("the stores of {} jobs have held\n", count);
  return true;
}

}  // namespace ferry::simulator
