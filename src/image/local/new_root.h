// One root of a store while it is being built. Destroying it removes what it has made, unless it
// has been handed over.
#pragma once

#include "image/local/plan.h"
#include "image/local/store.h"
#include "image/local/store_sites.h"
#include "image/local/tree_receiver.h"

namespace ferry::image::local {

class NewRoot {
 public:
  NewRoot(const Scope& scope, const RootPlan& plan, const StoreSite& site);
  NewRoot(const NewRoot&) = delete;
  ~NewRoot();

  // Makes the root too, if this host lacks it and the store is to lie in it.
  Result<> create();

  // A real directory of this host. It goes with the store, if it is empty then.
  Result<> make_missing(const std::string& path);

  Result<> receive(Stream& stream, const RootPlan& plan, const MetadataPolicy& policy);
  // What TreeSender::send_again() sends, also after hand_over().
  Result<> receive_again(Stream& stream, const MetadataPolicy& policy);
  Result<> sync();
  Result<> activate();
  HeldRoot hand_over();

  StoredRoot& stored() { return held_.stored; }
  const TreeReceiver& receiver() const { return *receiver_; }

 private:
  Result<> make_files();
  Result<TreeReceiver::Changes> receive_steps(Stream& stream, const MetadataPolicy& policy);

  HeldRoot held_;
  std::string first_mount_;
  std::vector<std::uint64_t> receipts_;
  bool must_remove_ = false;
  bool has_received_ = false;
  int directory_ = -1;  // among the locks
  Fd origin_;
  Fd baseline_;
  Fd arrived_;
  Fd ids_;
  Fd ledger_;
  std::optional<TreeReceiver> receiver_;
};

}  // namespace ferry::image::local
