ras_add_library(ras_runner ras_api_client ras_arming ras_audit ras_emulator ras_equipment
                ras_physics ras_provisioning ras_report ras_scenario ras_shim)
if(RAS_SANITIZERS MATCHES thread)
  target_compile_definitions(ras_runner PRIVATE RAS_THREAD_SANITIZER)
endif()
