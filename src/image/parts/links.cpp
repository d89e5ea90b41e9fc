// What ferry's library holds only while a rank runs on one host: see base/transient.h. The main
// process gives it all up before the freeze, and its forks have no use for what they have
// inherited.

#include "base/transient.h"
#include "image/descriptors/sockets.h"
#include "image/lent_memfd.h"
#include "image/parts/given_up.h"
#include "image/parts/list.h"

namespace ferry::image {
namespace {

bool is_ring(std::string_view name) {
  static const std::string prefix = fmt::format("/memfd:{} ", transient_memfd_name);
  return name.starts_with(prefix);
}

bool is_link(const FdInfo& seen) {
  if (S_ISSOCK(seen.status.st_mode)) return is_transient(seen);
  return seen.name == lent_memfd_path ? (seen.flags & borrowed_memory_flag) != 0
                                      : is_ring(seen.name);
}

class LinksSource : public SourcePart {
 public:
  using SourcePart::SourcePart;

  Result<Claim> claim_descriptor(const Inspection& found, const TreeMember& member,
                                 const FdInfo& seen) override {
    if (!is_link(seen)) return {};
    if (has_closed_links(found, member)) return fail("it still has a link to another process open");
    return Claim::leave_out();
  }

  Result<Claim> claim_mapping(const Inspection& found, const TreeMember& member,
                              const SmapsEntry& entry) override {
    const bool is_borrowed =
        entry.name == lent_memfd_path && !found.table.has_open_memfd(entry.inode);
    if (!is_ring(entry.name) && !is_borrowed) return {};
    if (has_closed_links(found, member))
      return fail("it still has a link to another process mapped");
    return Claim::leave_out();
  }
};

}  // namespace

StatePart links_part() {
  return make_part<LinksSource, GivenUp>("links");
}

}  // namespace ferry::image
