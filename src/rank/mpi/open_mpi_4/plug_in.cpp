// The entry point: adds ferry's components to those that Open MPI was built with.
#include <array>
#include <utility>

#include "protocol/mpi_variables.h"
#include "rank/export.h"
#include "rank/mpi/open_mpi_4/components.h"
#include "rank/mpi/open_mpi_4/data.h"

extern "C" mca_base_framework_t ompi_pml_base_framework;
extern "C" mca_base_framework_t ompi_osc_base_framework;

namespace ferry::rank::mpi::open_mpi_4 {
namespace {

#define FERRY_SAME_SIZE(type) (OBJ_CLASS(type)->cls_sizeof == sizeof(type))

// Options such as --enable-debug add fields to the structs that we reach into. The end of
// ompi_proc_t depends on the transports that were built, and only they use it.
bool layouts_agree() {
  return FERRY_SAME_SIZE(ompi_request_t) && FERRY_SAME_SIZE(ompi_message_t) &&
         FERRY_SAME_SIZE(ompi_communicator_t) && FERRY_SAME_SIZE(ompi_group_t) &&
         FERRY_SAME_SIZE(opal_proc_t) && FERRY_SAME_SIZE(ompi_win_t) &&
         FERRY_SAME_SIZE(ompi_datatype_t) &&
         OBJ_CLASS(opal_convertor_t)->cls_sizeof <= sizeof(RoomyConvertor);
}

ompi_request_test_any_fn_t own_test_any = nullptr;

// Open MPI 4's own drops the error of a persistent request. MPI_Waitany may be built on this.
int test_any(std::size_t count, ompi_request_t** requests, int* index, int* completed,
             ompi_status_public_t* status) {
  const int result = own_test_any(count, requests, index, completed, status);
  if (result != OMPI_SUCCESS || *completed == 0 || *index == MPI_UNDEFINED) return result;
  const ompi_request_t* const request = requests[*index];
  return request->req_persistent ? request->req_status.MPI_ERROR : result;
}

}  // namespace

mca_base_component_t component_header(std::string_view framework, int framework_version) {
  mca_base_component_t header{.mca_major_version = MCA_BASE_VERSION_MAJOR,
                              .mca_minor_version = MCA_BASE_VERSION_MINOR,
                              .mca_release_version = MCA_BASE_VERSION_RELEASE,
                              .mca_project_name = "ompi",
                              .mca_type_major_version = framework_version};
  framework.copy(header.mca_type_name, MCA_BASE_MAX_TYPE_NAME_LEN);
  std::string_view(protocol::provider_name)
      .copy(header.mca_component_name, MCA_BASE_MAX_COMPONENT_NAME_LEN);
  return header;
}

FERRY_EXPORT bool ferry_plug_in(Messenger& endpoint) {
  if (!layouts_agree()) return false;
  messenger = &endpoint;
  if (own_test_any == nullptr)
    own_test_any = std::exchange(ompi_request_functions.req_test_any, test_any);
  static std::array<const mca_base_component_t*, 2> point_to_point{point_to_point_component()};
  static std::array<const mca_base_component_t*, 2> one_sided{one_sided_component()};
  ompi_pml_base_framework.framework_static_components = point_to_point.data();
  ompi_osc_base_framework.framework_static_components = one_sided.data();
  return true;
}

}  // namespace ferry::rank::mpi::open_mpi_4
