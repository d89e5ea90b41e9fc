// The user's files on a node's own disks. LocalFiles sends them once for all the ranks of a
// transfer.

#include "image/arriving_rank.h"
#include "image/destination/local_copy.h"
#include "image/file_ids/guest_memory.h"
#include "image/leaving_rank.h"
#include "image/local/store_sites.h"
#include "image/local/way_back.h"
#include "image/parts/list.h"
#include "image/parts/raw_ids.h"
#include "image/parts/raw_listings.h"

namespace ferry::image {
namespace {

Result<SpaceBooking> book_local_files(std::span<const local::RootUsage> roots,
                                      const local::Scope& scope, const Kept& restore_target,
                                      std::uint64_t free_memory_bytes,
                                      const AcceptedLosses& accepted) {
  local::Plan plan{.accepted = accepted};
  for (const local::RootUsage& root : roots) {
    plan.roots.push_back({.path = root.root,
                          .is_file = root.is_file,
                          .is_unused = root.is_unused,
                          .first_mount = root.first_mount,
                          .disk_bytes = root.disk_bytes});
  }
  const auto sites = FERRY_TRY(local::choose_sites(plan, scope, local::SiteProbe::rights_only));
  DirectoryTree tree(restore_target.pid(), {});
  SpaceNeeds needs;
  for (std::size_t index = 0; index < roots.size(); ++index) {
    std::string path = sites[index].directory;
    while (path != "/" && is_missing(tree.open(path))) path = parent_of(path);
    needs.add(FERRY_TRY(tree.open(path)), roots[index].usage);
  }
  SpaceBooking booking = FERRY_TRY(needs.book());
  if (booking.memory_bytes <= free_memory_bytes) return booking;
  return fail("too little memory: its files on a tmpfs need {} MiB, and {} MiB are free",
              booking.memory_bytes / mebibyte, free_memory_bytes / mebibyte);
}

class LocalFilesSource : public SourcePart {
 public:
  using SourcePart::SourcePart;

  Result<> check(const Inspection& found) override {
    if (!found.is_for_status() || found.next_mount == NextMount::same) return {};
    FERRY_TRY(forecast_raw_listings(rank().process, found.accepted));
    return forecast_raw_ids(rank().process.kept->keeper_pid(), found.accepted);
  }

  Result<Needs> needs(const Inspection&) override {
    std::optional<LocalOffer> offer;
    if (rank().local_files) offer = FERRY_TRY(rank().local_files->offer());
    return Needs{encode(offer)};
  }
};

class LocalFilesDestination : public DestinationPart {
 public:
  using DestinationPart::DestinationPart;

  // Takes the offer if the process would find other directories here.
  Result<> fit(ByteView section) override {
    const auto offer = FERRY_TRY(decode<std::optional<LocalOffer>>(section));
    if (!offer) return {};
    rank().group.origin = offer->id;
    const local::Disks here = FERRY_TRY(local::describe_disks());
    if (offer->returns_to) return fit_return(*offer, here);
    if (!offer->has_store && local::unshared_points(here, offer->disks).empty()) return {};
    local::Scope scope = rank().host.local_scope;
    scope.group = offer->group;
    copy_ = LocalCopy::find_or_add(offer->id, scope);
    rank().disks = encode(here);
    rank().mount_local_copy = [this] { return mount(); };
    return {};
  }

  Result<> receive_ahead(ByteView section, Streams streams) override {
    const auto stage = FERRY_TRY(decode<LocalStage>(section));
    if (const auto* trial = std::get_if<LocalTrial>(&stage)) {
      trial_space_ =
          FERRY_TRY(book_local_files(trial->roots, rank().host.local_scope, *rank().process->kept,
                                     rank().room_for_files, rank().process->accepted));
      return send_message(*streams.front(), true);
    }
    if (const auto* listings = std::get_if<LocalListings>(&stage)) {
      FERRY_TRY(try_raw_listings(listings->program, listings->samples, rank().process->accepted));
      return send_message(*streams.front(), true);
    }
    if (left_ && std::holds_alternative<LocalReturn>(stage)) {
      returned_ = FERRY_TRY(left_->way_back->receive(
          *streams.front(), left_->store.get(), free_memory_bytes(), rank().process->warnings));
      return {};
    }
    if (!copy_) return fail("the source has sent local files that nobody has asked for");
    if (const auto* wave = std::get_if<LocalWave>(&stage)) {
      copy_->note_wave(wave->ranks);
      // A spare that the ranks fill still takes the last lines of their logs.
      const std::uint64_t room = std::max<std::uint64_t>(rank().room_for_files, mebibyte);
      if (!wave->is_first)
        return copy_->receive_again(*streams.front(), std::min(free_memory_bytes(), room));
    }
    const std::uint64_t room = std::exchange(rank().room_for_files, UINT64_MAX);
    const auto free_memory = [gauge = rank().host.free_memory, room] {
      return gauge ? std::min(gauge(), room) : room;
    };
    return copy_->receive(*streams.front(), free_memory, [&](auto directory, auto paths) {
      rank().process->kept->guard({std::move(directory), std::move(paths)});
    });
  }

  Result<> receive(Streams) override {
    if (!copy_) return left_ ? mount() : Result<>();
    copied_ = FERRY_TRY(copy_->copied_files());
    rank().group.copied = *copied_;
    rank().group.own_rules = copy_->own_rules();
    FERRY_TRY(mount());
    rank().process->warnings.merge(copy_->warnings());
    return {};
  }

  Result<> restore() override { return copy_ ? copy_->sync() : Result<>(); }

  // Each block was compared with its digest when it came, and restore() has found failed writes.
  Result<> verify() override { return {}; }

  Result<> publish() override { return copy_ ? copy_->activate() : Result<>(); }

  void keep() override {
    if (left_) {
      left_->way_back->keep_changes();
      rank().process->store = left_->store;
      rank().process->left_host = left_->left_host;
    }
    if (!copy_) return;
    if (copy_->parted()) rank().process->parted_copy = copy_;
    rank().process->store = copy_->commit();
    rank().process->left_host = copy_->left_host();
  }

 private:
  std::uint64_t free_memory_bytes() const {
    return rank().host.free_memory ? rank().host.free_memory() : UINT64_MAX;
  }

  // The rank gets no copy, but the view of the ranks that have stayed.
  Result<> fit_return(const LocalOffer& offer, const local::Disks& here) {
    left_ = rank().host.left_view;
    if (!left_ || left_->copy != offer.id) return fail("the rest of its group does not wait here");
    rank().group.rejoined = {left_, *offer.returns_to};
    rank().process->first_arrived = decode_id_table(left_->id_table).arrived;
    rank().disks = encode(here);
    rank().mount_local_copy = [this] { return mount(); };
    return {};
  }

  Result<> mount() {
    if (std::exchange(is_mounted_, true)) return {};
    const int keeper_pid = rank().process->kept->keeper_pid();
    if (copy_) FERRY_TRY(copy_->mount_for(keeper_pid));
    if (left_ && left_->store) FERRY_TRY(left_->store->mount_for(keeper_pid));
    rank().process->first_mounts = FERRY_TRY(read_mounts(keeper_pid));
    return {};
  }

  std::shared_ptr<LocalCopy> copy_;  // if the rank needs one
  LocalCopy::CopiedFiles copied_;
  std::shared_ptr<const local::LeftView> left_;  // in its place, if the rank comes back
  std::shared_ptr<local::WayBack::Changes> returned_;
  SpaceBooking trial_space_;  // of a dry run
  bool is_mounted_ = false;
};

}  // namespace

StatePart local_files_part() {
  return make_part<LocalFilesSource, LocalFilesDestination>(local_files_part_name);
}

}  // namespace ferry::image
