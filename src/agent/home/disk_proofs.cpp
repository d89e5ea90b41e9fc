#include "agent/home/disk_proofs.h"

#include "agent/home/left_seals.h"
#include "agent/home/traces.h"
#include "image/home/early_copies.h"
#include "image/local/in_time.h"
#include "image/local/paths.h"
#include "image/proc.h"
#include "protocol/home/store_life.h"

namespace ferry::agent::home {
namespace {

using namespace protocol::home;
using image::home::Site;
namespace local = image::local;

void give_earlier_receipts_back(const RootReceipt& receipt) {
  for (const local::MarkId id : receipt.earlier) {
    if (!local::read_receipt(receipt.root, id))
      local::write_receipt(receipt.root, id, {receipt.left_out});
  }
}

// It goes with the seals that it stands for.
bool take_spare_seal(local::MarkId id) {
  bool is_doomed = false;
  for (const std::string& place : places_of_spare_seal()) {
    const auto seal = local::in_time([=]() -> Result<std::optional<local::Seal>> {
      return local::read_seal(place, spare_seal_id(id));
    });
    if (!seal || !*seal) continue;
    is_doomed |= (*seal)->doomed_boot == image::boot_id();
    local::remove_seal(place, spare_seal_id(id));
  }
  return is_doomed;
}

}  // namespace

std::vector<RootReceipt> receipts_of(const image::home::Parcel& parcel) {
  std::vector<RootReceipt> receipts;
  for (const image::home::SurveyedRoot& root : parcel) {
    const local::Record& record = root.stored.record;
    RootReceipt& receipt =
        receipts.emplace_back(record.root, local::receipt_id(root.stored), root.earlier_receipts);
    std::ranges::copy_if(record.left_out, std::back_inserter(receipt.left_out),
                         [&](const std::string& path) {
                           return path != record.root && local::is_within(path, record.root);
                         });
  }
  return receipts;
}

void DiskProofs::read(const ReceiptOrder& order, image::home::Recipient::Address& address) {
  std::map<std::string, local::Seal>& seals = seals_[address.job];
  const local::MarkId id = local::seal_id(address.job, address.first_node);
  for (const RootReceipt& receipt : order.roots) {
    const auto seal =
        local::in_time([root = receipt.root, id]() -> Result<std::optional<local::Seal>> {
          return local::read_seal(root, id);
        });
    if (seal && *seal) seals[receipt.root] = **seal;
  }
  address.tenure.seals = seals;
}

// The seal goes last, so that a return which is cut short finds it again.
void DiskProofs::write(const ReceiptOrder& order, const image::home::Recipient::Address& address,
                       Summary& summary) {
  const image::home::Tenure& tenure = address.tenure;
  summary.is_at_risk =
      order.is_at_risk || std::ranges::any_of(tenure.seals, [&](const auto& each) {
        const std::string& boot = each.second.doomed_boot;
        return tenure.site != Site::kept && !boot.empty() && boot == image::boot_id();
      });
  const local::MarkId id = local::seal_id(address.job, address.first_node);
  if (!order.roots.empty() && take_spare_seal(id)) summary.is_at_risk |= tenure.site != Site::kept;
  const bool is_kept = order.keeps_copy_if(summary.is_at_risk);
  for (const RootReceipt& receipt : order.roots) {
    if (std::ranges::count(summary.unproven_roots, receipt.root) > 0) continue;
    if (tenure.site != Site::kept && !tenure.seals.contains(receipt.root) && !summary.needs_store)
      give_earlier_receipts_back(receipt);
    const bool has_receipt = is_kept && local::write_receipt(receipt.root, receipt.id);
    if (!is_kept) local::remove_receipt(receipt.root, receipt.id);
    image::home::close_early_list(receipt.root, id, is_kept || summary.needs_store);
    local::remove_seal(receipt.root, id);
    if (const auto found = whereabouts_of(receipt.root, HasReceipt{has_receipt}))
      summary.whereabouts.push_back(*found);
  }
}

StoreEntries find_needless_stores(StoreEntries stores, const std::string& self) {
  std::erase_if(stores, [&](const StoreEntry& store) {
    return store.first_node != self || !awaits_only_seal(store) ||
           !local::read_seal(store.unchanged_root, local::seal_id(store.job, self))
                .value_or(local::Seal())
                .has_all_files;
  });
  for (StoreEntry& store : stores) {
    local::remove_seal(store.unchanged_root, local::seal_id(store.job, self));
    store.stage = StoreStage::obsolete;
  }
  return stores;
}

}  // namespace ferry::agent::home
