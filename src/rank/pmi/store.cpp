#include "rank/pmi/store.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/codec.h"
#include "protocol/mpi_variables.h"
#include "rank/endpoint.h"
#include "rank/pmi/placement.h"

namespace ferry::rank::pmi {
namespace {

constexpr Rank fan_out = 8;

// One barrier: the entries go up the tree and are merged on the way. The whole table then comes
// down.
class Exchange {
 public:
  explicit Exchange(void (*while_waiting)()) : while_waiting_(while_waiting) {}

  Table run(std::vector<Entry> entries) {
    const std::vector<Rank> children = own_children();
    for (const Rank child : children) {
      std::vector<Entry> below = entries_of(receive_table(child));
      std::move(below.begin(), below.end(), std::back_inserter(entries));
    }
    Table table = make_table(entries);
    if (endpoint_.rank() != 0) {
      const Rank parent = (endpoint_.rank() - 1) / fan_out;
      send_table({parent}, table);
      table = receive_table(parent);
    }
    send_table(children, table);
    return table;
  }

 private:
  std::vector<Rank> own_children() const {
    std::vector<Rank> children;
    const Rank first = endpoint_.rank() * fan_out + 1;
    for (Rank child = first; child < std::min(first + fan_out, endpoint_.size()); ++child) {
      children.push_back(child);
    }
    return children;
  }

  // A receive needs a buffer, so the size goes ahead.
  void send_table(const std::vector<Rank>& peers, const Table& table) {
    const Bytes bytes = encode(table);
    const std::uint64_t size = bytes.size();
    for (const Rank peer : peers) {
      endpoint_.send(Lane::pmi, {.peer = peer}, std::as_bytes(std::span(&size, 1)), this);
      endpoint_.send(Lane::pmi, {.peer = peer}, bytes, this);
    }
    await_completions(2 * peers.size());
  }

  Table receive_table(Rank peer) {
    std::uint64_t size = 0;
    receive(peer, std::as_writable_bytes(std::span(&size, 1)));
    Bytes bytes(size);
    receive(peer, bytes);
    Result<Table> table = decode_table(bytes);
    FERRY_CHECK(table);
    return std::move(*table);
  }

  void receive(Rank peer, MutableByteView buffer) {
    endpoint_.receive(Lane::pmi, {.source = peer}, buffer, this);
    await_completions(1);
  }

  void await_completions(std::size_t count) {
    for (Completion completion; count > 0;) {
      const std::size_t polled = endpoint_.poll(Lane::pmi, {&completion, 1});
      if (polled == 0 && while_waiting_ != nullptr) while_waiting_();
      count -= polled;
    }
  }

  Endpoint& endpoint_ = Endpoint::instance();
  void (*while_waiting_)();
};

}  // namespace

std::string job_name() {
  const char* job = std::getenv(protocol::job_number_variable);
  return fmt::format("ferry-{}", job != nullptr ? job : "0");
}

// Intel MPI asks for the dead processes when it gets SIGUSR1.
Store::Store()
    : kept_{{"PMI_dead_processes", ""},
            {"PMI_process_mapping", process_mapping(apparent_nodes())}} {}

Store& Store::instance() {
  static Store& store = *new Store;  // MPI may be finalised by an exit handler
  return store;
}

void Store::put(std::string key, std::string value) {
  const std::scoped_lock lock(mutex_);
  unpublished_.push_back({std::move(key), std::move(value)});
}

void Store::keep(std::string key, std::string value) {
  const std::scoped_lock lock(mutex_);
  kept_[std::move(key)] = std::move(value);
}

void Store::barrier(void (*while_waiting)()) {
  std::unique_lock lock(mutex_);
  std::vector<Entry> own = std::exchange(unpublished_, {});
  lock.unlock();
  Table table = Exchange(while_waiting).run(std::move(own));
  lock.lock();
  if (!table.blocks.empty()) published_.push_back(std::move(table));
}

std::optional<std::string> Store::get(std::string_view key) const {
  const std::scoped_lock lock(mutex_);
  if (const auto kept = kept_.find(key); kept != kept_.end()) return kept->second;
  for (auto entry = unpublished_.rbegin(); entry != unpublished_.rend(); ++entry) {
    if (entry->key == key) return entry->value;
  }
  for (auto table = published_.rbegin(); table != published_.rend(); ++table) {
    if (auto value = find(*table, key)) return value;
  }
  return std::nullopt;
}

}  // namespace ferry::rank::pmi
