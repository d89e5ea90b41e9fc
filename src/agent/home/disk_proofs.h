// Reads and keeps the marks of image/local/seal.h during a return. All these calls block.
#pragma once

#include "image/home/parcel.h"
#include "image/local/seal.h"
#include "protocol/home/messages.h"
#include "protocol/home/store_table.h"

namespace ferry::agent::home {

// On the holder.
std::vector<protocol::home::RootReceipt> receipts_of(const image::home::Parcel& parcel);

// On the first node. One thread at a time may use it.
class DiskProofs {
 public:
  // Before a copy is merged: tells the merge what the seals know.
  void read(const protocol::home::ReceiptOrder& order, image::home::Recipient::Address& address);

  // After it, when the summary has all but its whereabouts.
  void write(const protocol::home::ReceiptOrder& order,
             const image::home::Recipient::Address& address, protocol::home::Summary& summary);

  void forget(JobId job) { seals_.erase(job); }

 private:
  // By job and root. The first copy lifts a seal, and those of parted ranks still need it.
  std::map<JobId, std::map<std::string, image::local::Seal>> seals_;
};

// On the node `self`: those of these stores that it does not need, since its disk is sealed and
// their groups have changed nothing. It lifts their seals.
protocol::home::StoreEntries find_needless_stores(protocol::home::StoreEntries stores,
                                                  const std::string& self);

}  // namespace ferry::agent::home
