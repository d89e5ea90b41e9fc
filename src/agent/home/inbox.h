// Gives the files of stores their real names on this node, one store at a time.
#pragma once

#include "agent/home/disk_proofs.h"
#include "image/home/early_copies.h"
#include "image/home/parcel.h"
#include "net/file_worker.h"
#include "protocol/home/messages.h"

namespace ferry::agent::home {

class Inbox {
 public:
  using Address = image::home::Recipient::Address;
  using OnDone = std::function<void(Result<protocol::home::Summary>)>;

  explicit Inbox(net::Loop& loop);

  // The caller keeps the stream, and cancels it to give up.
  void receive(const std::string& self, Address address, protocol::home::ReceiptOrder order,
               std::shared_ptr<Stream> stream, OnDone done);
  void take(const std::string& self, Address address, protocol::home::ReceiptOrder order,
            std::shared_ptr<const image::home::Parcel> parcel, OnDone done);
  // No return begins before one of these has ended, but they do not make the inbox busy. The
  // summary of the second has the paths that it has withdrawn.
  struct EarlyPlace {
    std::string root;
    image::local::MarkId id = 0;
    image::home::EarlyNeighbours neighbours;
  };
  void receive_early(EarlyPlace place, std::shared_ptr<Stream> stream, OnDone done);
  void tend_early(EarlyPlace place, OnDone done);
  void look_for(protocol::home::Traces traces, OnDone done);

  void forget(JobId job);
  bool is_busy() const { return unfinished_ > 0; }

 private:
  template <class Work>
  void run(Work work, OnDone done);
  template <class Merge>
  void run_merge(Address address, protocol::home::ReceiptOrder order, Merge merge, OnDone done);

  net::Loop& loop_;
  std::shared_ptr<image::home::Recipient> recipient_;
  std::shared_ptr<DiskProofs> proofs_ = std::make_shared<DiskProofs>();
  std::optional<net::FileWorker> worker_;  // most agents never need its thread
  std::size_t unfinished_ = 0;
};

// For the Address of what is brought to the node `self`.
std::string history_prefix(const protocol::home::Bring& bring, const std::string& self);

protocol::home::Summary summarize(const image::home::Recipient::Plans& plans);

}  // namespace ferry::agent::home
