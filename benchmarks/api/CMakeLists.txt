ras_add_tool(api-benchmark main.cpp ras_api ras_api_client ras_emulator ras_physics ras_provisioning)
