// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {IOptimismPortal} from "./OpStack.sol";
import {RootChain} from "./RootChain.sol";
import {SignerSet} from "./SignerSet.sol";

/// @title The signers of one deployment, and the chain of roots that they certify.
contract RootRelay is SignerSet, RootChain {
    constructor(
        uint64 l2ChainId,
        bytes32 genesisHash_,
        bytes32 genesisRoot,
        uint64 version,
        address[] memory signers,
        IOptimismPortal portal_
    ) SignerSet(l2ChainId, genesisHash_, version, signers) RootChain(portal_, genesisHash_, genesisRoot) {}

    function _requireCertificate(bytes32 structHash, bytes[] calldata signatures) internal view override {
        verifyCertificate(structHash, signatures);
    }
}
