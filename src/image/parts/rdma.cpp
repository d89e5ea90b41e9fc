// The RDMA device of ferry's links. One that the program has opened is not claimed, and so is
// refused.

#include "image/descriptors/sockets.h"
#include "image/parts/given_up.h"
#include "image/parts/list.h"

namespace ferry::image {
namespace {

bool is_verbs_device(std::string_view path) {
  return path.starts_with("/dev/infiniband/uverbs");
}

// Libraries below libfabric open these, so they have no mark. The program's own shows at the
// freeze.
bool is_fabric_device(std::string_view path) {
  return path.starts_with("/dev/cxi") || path.starts_with("/dev/hfi1");
}

class RdmaSource : public SourcePart {
 public:
  using SourcePart::SourcePart;

  Result<Claim> claim_descriptor(const Inspection& found, const TreeMember& member,
                                 const FdInfo& seen) override {
    if (is_fabric_device(seen.name) && !has_closed_links(found, member)) return Claim::leave_out();
    const bool is_rdma = is_verbs_device(seen.name) || seen.name == "anon_inode:[infinibandevent]";
    if (!is_rdma || !is_transient(seen)) return {};
    if (has_closed_links(found, member))
      return fail("it still has the RDMA device of its links open");
    return Claim::leave_out();
  }

  // A mapping does not say who made it. Until the links are closed, the device's descriptors tell
  // the program's own from ferry's.
  Result<Claim> claim_mapping(const Inspection& found, const TreeMember& member,
                              const SmapsEntry& entry) override {
    const bool is_device = is_verbs_device(entry.name) || is_fabric_device(entry.name);
    return is_device && !has_closed_links(found, member) ? Claim::leave_out() : Claim();
  }
};

}  // namespace

StatePart rdma_part() {
  return make_part<RdmaSource, GivenUp>("rdma");
}

}  // namespace ferry::image
