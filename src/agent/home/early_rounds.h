// Sends the changed files of one job's stores to their first nodes while the ranks run; see
// image/home/early_copies.h. Nothing waits for a round, and one that fails is only tried again.
#pragma once

#include "agent/home/shipment.h"
#include "image/home/early_sender.h"

namespace ferry::agent::home {

class EarlyRounds {
 public:
  using Stores = std::vector<std::shared_ptr<image::local::Store>>;
  // None unless all the group's ranks work in this store, and the root has come from their node.
  using FindHome = std::function<std::optional<FirstNode>(const image::local::Store&,
                                                          const image::local::StoredRoot&)>;

  EarlyRounds(net::Loop& loop, JobId job, Authority authority, FindHome find_home);

  void note_stores(const Stores& stores);

 private:
  struct Root {
    std::weak_ptr<image::local::Store> store;
    std::size_t index = 0;
    std::shared_ptr<image::home::EarlySender> sender;
    Instant next_look;
  };

  std::optional<FirstNode> home_of(const Root& root) const;
  void take_next();
  void look(const std::shared_ptr<Root>& root);
  void ship(const std::shared_ptr<Root>& root);
  void finish(const std::shared_ptr<Root>& root, const Result<Summary>& answer);

  net::Loop& loop_;
  JobId job_;
  Authority authority_;
  FindHome find_home_;
  std::map<std::string, std::shared_ptr<Root>> roots_;  // by the store's directory
  bool is_busy_ = false;
  net::FileWorker worker_;
  std::optional<Shipment> shipment_;
  net::Timer next_;
};

}  // namespace ferry::agent::home
