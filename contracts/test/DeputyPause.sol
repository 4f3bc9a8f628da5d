// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {ECDSA} from "@openzeppelin/contracts/utils/cryptography/ECDSA.sol";
import {EIP712} from "@openzeppelin/contracts/utils/cryptography/EIP712.sol";
import {IDeputyPauseModule, IExpiringPause} from "../src/CurrentOpStack.sol";
import {GuardianSafe} from "./GuardianSafe.sol";

/// @title A test double of DeputyPauseModule 2.1.0, with its EIP-712 messages and its storage layout.
/// @dev `setDeputy` has no access control, and the constructor sets no deputy.
contract DeputyPause is IDeputyPauseModule, EIP712("DeputyPauseModule", "1") {
    GuardianSafe private immutable _safe;
    address private immutable _superchainConfig;
    address public deputy;
    mapping(bytes32 nonce => bool) public usedNonces;

    constructor(GuardianSafe safe, address superchainConfig) {
        _safe = safe;
        _superchainConfig = superchainConfig;
    }

    function setDeputy(address deputy_, bytes calldata signature) external {
        bytes memory message = abi.encode(keccak256("DeputyAuthMessage(address deputy)"), deputy_);
        require(_recoverSigner(message, signature) == deputy_, DeputyPauseModule_InvalidDeputy());
        deputy = deputy_;
    }

    function pause(bytes32 nonce, address identifier, bytes calldata signature) external {
        bytes32 typeHash = keccak256("PauseMessage(bytes32 nonce,address identifier)");
        address signer = _recoverSigner(abi.encode(typeHash, nonce, identifier), signature);
        require(signer == deputy, DeputyPauseModule_Unauthorized());
        require(!usedNonces[nonce], DeputyPauseModule_NonceAlreadyUsed());
        usedNonces[nonce] = true;
        bytes memory data = abi.encodeCall(IExpiringPause.pause, (identifier));
        (bool success, bytes memory output) = _safe.execTransactionFromModuleReturnData(_superchainConfig, data);
        require(success, DeputyPauseModule_ExecutionFailed(string(output)));
    }

    function _recoverSigner(bytes memory message, bytes calldata signature) private view returns (address) {
        return ECDSA.recover(_hashTypedDataV4(keccak256(message)), signature);
    }
}
