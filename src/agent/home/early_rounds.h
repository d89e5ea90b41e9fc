// Sends the changed files of one job's stores to their first nodes while the ranks run; see
// image/home/early_copies.h. Nothing waits for a round, and one that fails is only tried again.
#pragma once

#include "agent/home/shipment.h"
#include "image/home/early_sender.h"

namespace ferry::agent::home {

// What early copies need to know of their job on this node, at either end.
struct EarlyHost {
  std::function<bool()> is_moving;                   // ranks leave or arrive, or are about to
  std::function<std::vector<int>()> rank_processes;  // the keepers, which adopt what ranks leave
  std::function<std::uint64_t()> free_memory_bytes;  // for any thread
  std::function<void(std::string)> tell_user;

  // Each file is "PATH (why)".
  void tell_of_outdated(const std::string& node, std::vector<std::string> files) const;
};

class EarlyRounds {
 public:
  using Stores = std::vector<std::shared_ptr<image::local::Store>>;
  // None unless all the group's ranks work in this store, and the root has come from their node.
  using FindHome = std::function<std::optional<FirstNode>(const image::local::Store&,
                                                          const image::local::StoredRoot&)>;

  EarlyRounds(net::Loop& loop, JobId job, Authority authority, EarlyHost host, FindHome find_home);

  void note_stores(const Stores& stores);

 private:
  struct Root {
    std::weak_ptr<image::local::Store> store;
    std::size_t index = 0;
    std::shared_ptr<image::home::EarlySender> sender;
    Instant next_look;
    std::size_t refusals = 0;
  };

  std::optional<FirstNode> home_of(const Root& root) const;
  void take_next();
  void look(const std::shared_ptr<Root>& root);
  void ship(const std::shared_ptr<Root>& root);
  void finish(const std::shared_ptr<Root>& root, const std::string& node,
              const Result<Summary>& answer);

  net::Loop& loop_;
  JobId job_;
  Authority authority_;
  EarlyHost host_;
  FindHome find_home_;
  std::map<std::string, std::shared_ptr<Root>> roots_;  // by the store's directory
  bool is_busy_ = false;
  net::FileWorker worker_;
  std::optional<Shipment> shipment_;
  net::Timer next_;
  net::Timer move_check_;  // during a shipment
  std::size_t told_ = 0;
};

}  // namespace ferry::agent::home
