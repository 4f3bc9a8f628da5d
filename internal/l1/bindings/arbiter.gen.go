// Code generated via abigen V2 - DO NOT EDIT.
// This file is a generated binding and any manual changes will be lost.

package bindings

import (
	"bytes"
	"errors"
	"math/big"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
)

// Reference imports to suppress errors if they are not otherwise used.
var (
	_ = bytes.Equal
	_ = errors.New
	_ = big.NewInt
	_ = common.Big1
	_ = types.BloomLookup
	_ = abi.ConvertType
)

// BondVaultDeposit is an auto generated low-level Go binding around an user-defined struct.
type BondVaultDeposit struct {
	Account   common.Address
	Amount    *big.Int
	ChainHash [32]byte
}

// BondVaultPayout is an auto generated low-level Go binding around an user-defined struct.
type BondVaultPayout struct {
	Kind      uint8
	Source    common.Address
	Recipient common.Address
	Amount    *big.Int
}

// IUnchainedRelayCertifiedRoot is an auto generated low-level Go binding around an user-defined struct.
type IUnchainedRelayCertifiedRoot struct {
	Epoch         uint64
	L2BlockNumber uint64
	Root          [32]byte
	ClaimId       [32]byte
	Signatures    [][]byte
}

// IWithdrawalPortalOutputRootProof is an auto generated low-level Go binding around an user-defined struct.
type IWithdrawalPortalOutputRootProof struct {
	Version                  [32]byte
	StateRoot                [32]byte
	MessagePasserStorageRoot [32]byte
	LatestBlockhash          [32]byte
}

// IWithdrawalPortalWithdrawal is an auto generated low-level Go binding around an user-defined struct.
type IWithdrawalPortalWithdrawal struct {
	Nonce    *big.Int
	Sender   common.Address
	Target   common.Address
	Value    *big.Int
	GasLimit *big.Int
	Data     []byte
}

// RootChainTransition is an auto generated low-level Go binding around an user-defined struct.
type RootChainTransition struct {
	Epoch         uint64
	L2BlockNumber uint64
	ParentRoot    [32]byte
	Root          [32]byte
	ClaimId       [32]byte
	Signatures    [][]byte
}

// WithdrawalBatcherFailures is an auto generated low-level Go binding around an user-defined struct.
type WithdrawalBatcherFailures struct {
	Count    uint64
	LastTime uint64
}

// WithdrawalBatcherProof is an auto generated low-level Go binding around an user-defined struct.
type WithdrawalBatcherProof struct {
	Withdrawal IWithdrawalPortalWithdrawal
	Nodes      [][]byte
}

// WithdrawalBatcherState is an auto generated low-level Go binding around an user-defined struct.
type WithdrawalBatcherState struct {
	IsFinalized   bool
	HasOtherProof bool
	PaymentTime   *big.Int
	Failures      WithdrawalBatcherFailures
}

// ArbiterGameMetaData contains all meta data concerning the ArbiterGame contract.
var ArbiterGameMetaData = bind.MetaData{
	ABI: "[{\"inputs\":[{\"internalType\":\"contractRootRelay\",\"name\":\"relay_\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"anchorStateRegistry_\",\"type\":\"address\"}],\"stateMutability\":\"nonpayable\",\"type\":\"constructor\"},{\"inputs\":[],\"name\":\"GameNotInProgress\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"UnauthorizedCreator\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"UnexpectedCloneArguments\",\"type\":\"error\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"enumArbiterGame.GameStatus\",\"name\":\"status\",\"type\":\"uint8\"}],\"name\":\"Resolved\",\"type\":\"event\"},{\"inputs\":[],\"name\":\"anchorStateRegistry\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"createdAt\",\"outputs\":[{\"internalType\":\"uint64\",\"name\":\"\",\"type\":\"uint64\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"extraData\",\"outputs\":[{\"internalType\":\"bytes\",\"name\":\"\",\"type\":\"bytes\"}],\"stateMutability\":\"pure\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"gameCreator\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"pure\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"gameData\",\"outputs\":[{\"internalType\":\"uint32\",\"name\":\"\",\"type\":\"uint32\"},{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"},{\"internalType\":\"bytes\",\"name\":\"\",\"type\":\"bytes\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"gameType\",\"outputs\":[{\"internalType\":\"uint32\",\"name\":\"\",\"type\":\"uint32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"initialize\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"l1Head\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"pure\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"l2BlockNumber\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"pure\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"l2SequenceNumber\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"pure\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"relay\",\"outputs\":[{\"internalType\":\"contractRootRelay\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"resolve\",\"outputs\":[{\"internalType\":\"enumArbiterGame.GameStatus\",\"name\":\"\",\"type\":\"uint8\"}],\"stateMutability\":\"pure\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"resolvedAt\",\"outputs\":[{\"internalType\":\"uint64\",\"name\":\"\",\"type\":\"uint64\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"rootClaim\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"pure\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"status\",\"outputs\":[{\"internalType\":\"enumArbiterGame.GameStatus\",\"name\":\"\",\"type\":\"uint8\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"wasRespectedGameTypeWhenCreated\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"}]",
	ID:  "96cafd7cc7ddac04c47e14a4b7f7a90dc8",
	Bin: "0x610140806040523461017a57604081610d6480380380916100208285610213565b83398101031261017a5780516001600160a01b0381169182820361017a5760200151906001600160a01b038216820361017a573060e05260805260405163bbdc02db60e01b8152602081600481865afa908115610186575f916101d4575b5060a05260c05260405163f2b4e61760e01b8152602081600481855afa908115610186575f91610191575b506001600160a01b031661010052604051636425666b60e01b815290602090829060049082905afa908115610186575f91610140575b5061012052604051610b19908161024b8239608051818181610276015261057e015260a051818181610135015281816102250152610401015260c0518161069b015260e0518161077201526101005181610336015261012051816103c80152f35b90506020813d60201161017e575b8161015b60209383610213565b8101031261017a57516001600160a01b038116810361017a575f6100df565b5f80fd5b3d915061014e565b6040513d5f823e3d90fd5b90506020813d6020116101cc575b816101ac60209383610213565b8101031261017a57516001600160a01b038116810361017a5760046100a9565b3d915061019f565b90506020813d60201161020b575b816101ef60209383610213565b8101031261017a575163ffffffff8116810361017a575f61007e565b3d91506101e2565b601f909101601f19168101906001600160401b0382119082101761023657604052565b634e487b7160e01b5f52604160045260245ffdfe608060405260033611610010575f80fd5b5f5f3560e01c806319effeb4146107f5578063200d2ed21461075f578063250e69bd1461073c5780632810e1d61461070457806337b1b229146106bf5780635c0cba331461066e578063609d33341461063e5780636361506d146105ca5780638129fc1c1461030e5780638b85902b1461029a57806399735e321461029a578063b59589d114610249578063bbdc02db14610208578063bcef3b551461018f578063cf09e0d01461018a5763fa24f743146100c9575f80fd5b346101875780600319360112610187576100e1610ad9565b90816014116101855760140135915060207fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffec820110610171575b50610124610989565b9061016d60405192839263ffffffff7f000000000000000000000000000000000000000000000000000000000000000016845260208401526060604084015260608301906108d8565b0390f35b60145f19916020030160031b1b165f61011b565b825b80fd5b6107f5565b50346101875780600319360112610187576101a8610ad9565b829192508060141161020457602060148194017fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffec830193503592106101f1575b50604051908152f35b60145f199184030160031b1b165f6101e8565b5080fd5b5034610187578060031936011261018757602060405163ffffffff7f0000000000000000000000000000000000000000000000000000000000000000168152f35b5034610187578060031936011261018757602060405173ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000168152f35b50346101875780600319360112610187576102b3610ad9565b829192508060541161020457602060548194017fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffac830193503592106102fb5750604051908152f35b60545f199184030160031b1b165f6101e8565b503461018757806003193601126101875773ffffffffffffffffffffffffffffffffffffffff7f000000000000000000000000000000000000000000000000000000000000000016331480610563575b1561053b5761036b610ad9565b9050607a81148015610531575b15610509576076146104d2575b6040517f3c9f397c00000000000000000000000000000000000000000000000000000000815260208160048173ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000165afa9081156104c7578291610488575b5063ffffffff807f000000000000000000000000000000000000000000000000000000000000000016911603610452575b60027f5e186f09b9c93491f14e277eea7faa5de6a2d4bda75a79af7a3684fbfb42da608280a280f35b680100000000000000007fffffffffffffffffffffffffffffffffffffffffffffff00ffffffffffffffff825416178155610429565b90506020813d6020116104bf575b816104a36020938361091b565b81010312610204575163ffffffff81168103610204575f6103f8565b3d9150610496565b6040513d84823e3d90fd5b67ffffffffffffffff42167fffffffffffffffffffffffffffffffffffffffffffffffff0000000000000000825416178155610385565b6004827fcead084f000000000000000000000000000000000000000000000000000000008152fd5b5060768114610378565b807f8ef0dd5d0000000000000000000000000000000000000000000000000000000060049252fd5b5061056c610ad9565b903590602081106105b9575b5060601c7f000000000000000000000000000000000000000000000000000000000000000073ffffffffffffffffffffffffffffffffffffffff161461035e565b5f199060200360031b1b165f610578565b50346101875780600319360112610187576105e3610ad9565b829192508060341161020457602060348194017fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffcc8301935035921061062b5750604051908152f35b60345f199184030160031b1b165f6101e8565b503461018757806003193601126101875761016d61065a610989565b6040519182916020835260208301906108d8565b5034610187578060031936011261018757602060405173ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000168152f35b34610700575f6003193601126107005760206106d9610ad9565b9035908281106106f0575b506040519060601c8152f35b5f1990830360031b1b16826106e4565b5f80fd5b34610700575f600319360112610700577f67fe1950000000000000000000000000000000000000000000000000000000005f5260045ffd5b34610700575f60031936011261070057602060ff5f5460401c1615604051908152f35b34610700575f60031936011261070057307f000000000000000000000000000000000000000000000000000000000000000073ffffffffffffffffffffffffffffffffffffffff16036107ee575f5b60405160038210156107c1576020918152f35b7f4e487b71000000000000000000000000000000000000000000000000000000005f52602160045260245ffd5b60026107ae565b34610700575f6003193601126107005761080d610ad9565b607a81036108c3578060741161070057607460209201357fffffffff0000000000000000000000000000000000000000000000000000000081169160047fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff8c82011061088b575b505060e01c5b67ffffffffffffffff60405191168152f35b7fffffffff000000000000000000000000000000000000000000000000000000009250607483916004030160031b1b16165f80610873565b5050602067ffffffffffffffff5f5416610879565b907fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe0601f602080948051918291828752018686015e5f8582860101520116010190565b90601f7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe0910116810190811067ffffffffffffffff82111761095c57604052565b7f4e487b71000000000000000000000000000000000000000000000000000000005f52604160045260245ffd5b610991610ad9565b907ffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe8201828111610aac57605411610700577fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffaa82019067ffffffffffffffff821161095c5760405192610a4b60207fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe07fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffc9840116018561091b565b828452367ffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe8284010111610700575f9260547fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffca930160208601378301015290565b7f4e487b71000000000000000000000000000000000000000000000000000000005f52601160045260245ffd5b7ffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe3601368111610aac573560f01c3690810391908211610aac578136039056",
}

// ArbiterGame is an auto generated Go binding around an Ethereum contract.
type ArbiterGame struct {
	abi abi.ABI
}

// GetABI returns the ABI associated with this contract binding.
func (c *ArbiterGame) GetABI() abi.ABI {
	return c.abi
}

// NewArbiterGame creates a new instance of ArbiterGame.
func NewArbiterGame() *ArbiterGame {
	parsed, err := ArbiterGameMetaData.ParseABI()
	if err != nil {
		panic(errors.New("invalid ABI: " + err.Error()))
	}
	return &ArbiterGame{abi: *parsed}
}

// Instance creates a wrapper for a deployed contract instance at the given address.
// Use this to create the instance object passed to abigen v2 library functions Call, Transact, etc.
func (c *ArbiterGame) Instance(backend bind.ContractBackend, addr common.Address) *bind.BoundContract {
	return bind.NewBoundContract(addr, c.abi, backend, backend, backend)
}

// PackConstructor is the Go binding used to pack the parameters required for
// contract deployment.
//
// Solidity: constructor(address relay_, address anchorStateRegistry_) returns()
func (arbiterGame *ArbiterGame) PackConstructor(relay_ common.Address, anchorStateRegistry_ common.Address) []byte {
	enc, err := arbiterGame.abi.Pack("", relay_, anchorStateRegistry_)
	if err != nil {
		panic(err)
	}
	return enc
}

// PackAnchorStateRegistry is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5c0cba33.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function anchorStateRegistry() view returns(address)
func (arbiterGame *ArbiterGame) PackAnchorStateRegistry() []byte {
	enc, err := arbiterGame.abi.Pack("anchorStateRegistry")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackAnchorStateRegistry is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5c0cba33.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function anchorStateRegistry() view returns(address)
func (arbiterGame *ArbiterGame) TryPackAnchorStateRegistry() ([]byte, error) {
	return arbiterGame.abi.Pack("anchorStateRegistry")
}

// UnpackAnchorStateRegistry is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x5c0cba33.
//
// Solidity: function anchorStateRegistry() view returns(address)
func (arbiterGame *ArbiterGame) UnpackAnchorStateRegistry(data []byte) (common.Address, error) {
	out, err := arbiterGame.abi.Unpack("anchorStateRegistry", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackCreatedAt is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xcf09e0d0.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function createdAt() view returns(uint64)
func (arbiterGame *ArbiterGame) PackCreatedAt() []byte {
	enc, err := arbiterGame.abi.Pack("createdAt")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackCreatedAt is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xcf09e0d0.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function createdAt() view returns(uint64)
func (arbiterGame *ArbiterGame) TryPackCreatedAt() ([]byte, error) {
	return arbiterGame.abi.Pack("createdAt")
}

// UnpackCreatedAt is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xcf09e0d0.
//
// Solidity: function createdAt() view returns(uint64)
func (arbiterGame *ArbiterGame) UnpackCreatedAt(data []byte) (uint64, error) {
	out, err := arbiterGame.abi.Unpack("createdAt", data)
	if err != nil {
		return *new(uint64), err
	}
	out0 := *abi.ConvertType(out[0], new(uint64)).(*uint64)
	return out0, nil
}

// PackExtraData is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x609d3334.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function extraData() pure returns(bytes)
func (arbiterGame *ArbiterGame) PackExtraData() []byte {
	enc, err := arbiterGame.abi.Pack("extraData")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackExtraData is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x609d3334.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function extraData() pure returns(bytes)
func (arbiterGame *ArbiterGame) TryPackExtraData() ([]byte, error) {
	return arbiterGame.abi.Pack("extraData")
}

// UnpackExtraData is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x609d3334.
//
// Solidity: function extraData() pure returns(bytes)
func (arbiterGame *ArbiterGame) UnpackExtraData(data []byte) ([]byte, error) {
	out, err := arbiterGame.abi.Unpack("extraData", data)
	if err != nil {
		return *new([]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([]byte)).(*[]byte)
	return out0, nil
}

// PackGameCreator is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x37b1b229.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function gameCreator() pure returns(address)
func (arbiterGame *ArbiterGame) PackGameCreator() []byte {
	enc, err := arbiterGame.abi.Pack("gameCreator")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGameCreator is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x37b1b229.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function gameCreator() pure returns(address)
func (arbiterGame *ArbiterGame) TryPackGameCreator() ([]byte, error) {
	return arbiterGame.abi.Pack("gameCreator")
}

// UnpackGameCreator is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x37b1b229.
//
// Solidity: function gameCreator() pure returns(address)
func (arbiterGame *ArbiterGame) UnpackGameCreator(data []byte) (common.Address, error) {
	out, err := arbiterGame.abi.Unpack("gameCreator", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackGameData is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xfa24f743.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function gameData() view returns(uint32, bytes32, bytes)
func (arbiterGame *ArbiterGame) PackGameData() []byte {
	enc, err := arbiterGame.abi.Pack("gameData")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGameData is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xfa24f743.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function gameData() view returns(uint32, bytes32, bytes)
func (arbiterGame *ArbiterGame) TryPackGameData() ([]byte, error) {
	return arbiterGame.abi.Pack("gameData")
}

// GameDataOutput serves as a container for the return parameters of contract
// method GameData.
type GameDataOutput struct {
	Arg0 uint32
	Arg1 [32]byte
	Arg2 []byte
}

// UnpackGameData is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xfa24f743.
//
// Solidity: function gameData() view returns(uint32, bytes32, bytes)
func (arbiterGame *ArbiterGame) UnpackGameData(data []byte) (GameDataOutput, error) {
	out, err := arbiterGame.abi.Unpack("gameData", data)
	outstruct := new(GameDataOutput)
	if err != nil {
		return *outstruct, err
	}
	outstruct.Arg0 = *abi.ConvertType(out[0], new(uint32)).(*uint32)
	outstruct.Arg1 = *abi.ConvertType(out[1], new([32]byte)).(*[32]byte)
	outstruct.Arg2 = *abi.ConvertType(out[2], new([]byte)).(*[]byte)
	return *outstruct, nil
}

// PackGameType is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbbdc02db.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function gameType() view returns(uint32)
func (arbiterGame *ArbiterGame) PackGameType() []byte {
	enc, err := arbiterGame.abi.Pack("gameType")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGameType is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbbdc02db.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function gameType() view returns(uint32)
func (arbiterGame *ArbiterGame) TryPackGameType() ([]byte, error) {
	return arbiterGame.abi.Pack("gameType")
}

// UnpackGameType is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xbbdc02db.
//
// Solidity: function gameType() view returns(uint32)
func (arbiterGame *ArbiterGame) UnpackGameType(data []byte) (uint32, error) {
	out, err := arbiterGame.abi.Unpack("gameType", data)
	if err != nil {
		return *new(uint32), err
	}
	out0 := *abi.ConvertType(out[0], new(uint32)).(*uint32)
	return out0, nil
}

// PackInitialize is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8129fc1c.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function initialize() returns()
func (arbiterGame *ArbiterGame) PackInitialize() []byte {
	enc, err := arbiterGame.abi.Pack("initialize")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackInitialize is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8129fc1c.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function initialize() returns()
func (arbiterGame *ArbiterGame) TryPackInitialize() ([]byte, error) {
	return arbiterGame.abi.Pack("initialize")
}

// PackL1Head is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x6361506d.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function l1Head() pure returns(bytes32)
func (arbiterGame *ArbiterGame) PackL1Head() []byte {
	enc, err := arbiterGame.abi.Pack("l1Head")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackL1Head is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x6361506d.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function l1Head() pure returns(bytes32)
func (arbiterGame *ArbiterGame) TryPackL1Head() ([]byte, error) {
	return arbiterGame.abi.Pack("l1Head")
}

// UnpackL1Head is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x6361506d.
//
// Solidity: function l1Head() pure returns(bytes32)
func (arbiterGame *ArbiterGame) UnpackL1Head(data []byte) ([32]byte, error) {
	out, err := arbiterGame.abi.Unpack("l1Head", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackL2BlockNumber is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8b85902b.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function l2BlockNumber() pure returns(uint256)
func (arbiterGame *ArbiterGame) PackL2BlockNumber() []byte {
	enc, err := arbiterGame.abi.Pack("l2BlockNumber")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackL2BlockNumber is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8b85902b.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function l2BlockNumber() pure returns(uint256)
func (arbiterGame *ArbiterGame) TryPackL2BlockNumber() ([]byte, error) {
	return arbiterGame.abi.Pack("l2BlockNumber")
}

// UnpackL2BlockNumber is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x8b85902b.
//
// Solidity: function l2BlockNumber() pure returns(uint256)
func (arbiterGame *ArbiterGame) UnpackL2BlockNumber(data []byte) (*big.Int, error) {
	out, err := arbiterGame.abi.Unpack("l2BlockNumber", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackL2SequenceNumber is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x99735e32.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function l2SequenceNumber() pure returns(uint256)
func (arbiterGame *ArbiterGame) PackL2SequenceNumber() []byte {
	enc, err := arbiterGame.abi.Pack("l2SequenceNumber")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackL2SequenceNumber is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x99735e32.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function l2SequenceNumber() pure returns(uint256)
func (arbiterGame *ArbiterGame) TryPackL2SequenceNumber() ([]byte, error) {
	return arbiterGame.abi.Pack("l2SequenceNumber")
}

// UnpackL2SequenceNumber is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x99735e32.
//
// Solidity: function l2SequenceNumber() pure returns(uint256)
func (arbiterGame *ArbiterGame) UnpackL2SequenceNumber(data []byte) (*big.Int, error) {
	out, err := arbiterGame.abi.Unpack("l2SequenceNumber", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackRelay is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xb59589d1.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function relay() view returns(address)
func (arbiterGame *ArbiterGame) PackRelay() []byte {
	enc, err := arbiterGame.abi.Pack("relay")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRelay is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xb59589d1.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function relay() view returns(address)
func (arbiterGame *ArbiterGame) TryPackRelay() ([]byte, error) {
	return arbiterGame.abi.Pack("relay")
}

// UnpackRelay is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xb59589d1.
//
// Solidity: function relay() view returns(address)
func (arbiterGame *ArbiterGame) UnpackRelay(data []byte) (common.Address, error) {
	out, err := arbiterGame.abi.Unpack("relay", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackResolve is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x2810e1d6.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function resolve() pure returns(uint8)
func (arbiterGame *ArbiterGame) PackResolve() []byte {
	enc, err := arbiterGame.abi.Pack("resolve")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackResolve is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x2810e1d6.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function resolve() pure returns(uint8)
func (arbiterGame *ArbiterGame) TryPackResolve() ([]byte, error) {
	return arbiterGame.abi.Pack("resolve")
}

// UnpackResolve is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x2810e1d6.
//
// Solidity: function resolve() pure returns(uint8)
func (arbiterGame *ArbiterGame) UnpackResolve(data []byte) (uint8, error) {
	out, err := arbiterGame.abi.Unpack("resolve", data)
	if err != nil {
		return *new(uint8), err
	}
	out0 := *abi.ConvertType(out[0], new(uint8)).(*uint8)
	return out0, nil
}

// PackResolvedAt is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x19effeb4.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function resolvedAt() view returns(uint64)
func (arbiterGame *ArbiterGame) PackResolvedAt() []byte {
	enc, err := arbiterGame.abi.Pack("resolvedAt")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackResolvedAt is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x19effeb4.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function resolvedAt() view returns(uint64)
func (arbiterGame *ArbiterGame) TryPackResolvedAt() ([]byte, error) {
	return arbiterGame.abi.Pack("resolvedAt")
}

// UnpackResolvedAt is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x19effeb4.
//
// Solidity: function resolvedAt() view returns(uint64)
func (arbiterGame *ArbiterGame) UnpackResolvedAt(data []byte) (uint64, error) {
	out, err := arbiterGame.abi.Unpack("resolvedAt", data)
	if err != nil {
		return *new(uint64), err
	}
	out0 := *abi.ConvertType(out[0], new(uint64)).(*uint64)
	return out0, nil
}

// PackRootClaim is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbcef3b55.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function rootClaim() pure returns(bytes32)
func (arbiterGame *ArbiterGame) PackRootClaim() []byte {
	enc, err := arbiterGame.abi.Pack("rootClaim")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRootClaim is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbcef3b55.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function rootClaim() pure returns(bytes32)
func (arbiterGame *ArbiterGame) TryPackRootClaim() ([]byte, error) {
	return arbiterGame.abi.Pack("rootClaim")
}

// UnpackRootClaim is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xbcef3b55.
//
// Solidity: function rootClaim() pure returns(bytes32)
func (arbiterGame *ArbiterGame) UnpackRootClaim(data []byte) ([32]byte, error) {
	out, err := arbiterGame.abi.Unpack("rootClaim", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackStatus is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x200d2ed2.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function status() view returns(uint8)
func (arbiterGame *ArbiterGame) PackStatus() []byte {
	enc, err := arbiterGame.abi.Pack("status")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackStatus is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x200d2ed2.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function status() view returns(uint8)
func (arbiterGame *ArbiterGame) TryPackStatus() ([]byte, error) {
	return arbiterGame.abi.Pack("status")
}

// UnpackStatus is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x200d2ed2.
//
// Solidity: function status() view returns(uint8)
func (arbiterGame *ArbiterGame) UnpackStatus(data []byte) (uint8, error) {
	out, err := arbiterGame.abi.Unpack("status", data)
	if err != nil {
		return *new(uint8), err
	}
	out0 := *abi.ConvertType(out[0], new(uint8)).(*uint8)
	return out0, nil
}

// PackWasRespectedGameTypeWhenCreated is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x250e69bd.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function wasRespectedGameTypeWhenCreated() view returns(bool)
func (arbiterGame *ArbiterGame) PackWasRespectedGameTypeWhenCreated() []byte {
	enc, err := arbiterGame.abi.Pack("wasRespectedGameTypeWhenCreated")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackWasRespectedGameTypeWhenCreated is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x250e69bd.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function wasRespectedGameTypeWhenCreated() view returns(bool)
func (arbiterGame *ArbiterGame) TryPackWasRespectedGameTypeWhenCreated() ([]byte, error) {
	return arbiterGame.abi.Pack("wasRespectedGameTypeWhenCreated")
}

// UnpackWasRespectedGameTypeWhenCreated is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x250e69bd.
//
// Solidity: function wasRespectedGameTypeWhenCreated() view returns(bool)
func (arbiterGame *ArbiterGame) UnpackWasRespectedGameTypeWhenCreated(data []byte) (bool, error) {
	out, err := arbiterGame.abi.Unpack("wasRespectedGameTypeWhenCreated", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// ArbiterGameResolved represents a Resolved event raised by the ArbiterGame contract.
type ArbiterGameResolved struct {
	Status uint8
	Raw    *types.Log // Blockchain specific contextual infos
}

const ArbiterGameResolvedEventName = "Resolved"

// ContractEventName returns the user-defined event name.
func (ArbiterGameResolved) ContractEventName() string {
	return ArbiterGameResolvedEventName
}

// UnpackResolvedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Resolved(uint8 indexed status)
func (arbiterGame *ArbiterGame) UnpackResolvedEvent(log *types.Log) (*ArbiterGameResolved, error) {
	event := "Resolved"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != arbiterGame.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(ArbiterGameResolved)
	if len(log.Data) > 0 {
		if err := arbiterGame.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range arbiterGame.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// UnpackError attempts to decode the provided error data using user-defined
// error definitions.
func (arbiterGame *ArbiterGame) UnpackError(raw []byte) (any, error) {
	if bytes.Equal(raw[:4], arbiterGame.abi.Errors["GameNotInProgress"].ID.Bytes()[:4]) {
		return arbiterGame.UnpackGameNotInProgressError(raw[4:])
	}
	if bytes.Equal(raw[:4], arbiterGame.abi.Errors["UnauthorizedCreator"].ID.Bytes()[:4]) {
		return arbiterGame.UnpackUnauthorizedCreatorError(raw[4:])
	}
	if bytes.Equal(raw[:4], arbiterGame.abi.Errors["UnexpectedCloneArguments"].ID.Bytes()[:4]) {
		return arbiterGame.UnpackUnexpectedCloneArgumentsError(raw[4:])
	}
	return nil, errors.New("Unknown error")
}

// ArbiterGameGameNotInProgress represents a GameNotInProgress error raised by the ArbiterGame contract.
type ArbiterGameGameNotInProgress struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error GameNotInProgress()
func ArbiterGameGameNotInProgressErrorID() common.Hash {
	return common.HexToHash("0x67fe195093dcec8695007a987aa2cdbebd7749c9cbb19f07519dd74f5c6307ae")
}

// UnpackGameNotInProgressError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error GameNotInProgress()
func (arbiterGame *ArbiterGame) UnpackGameNotInProgressError(raw []byte) (*ArbiterGameGameNotInProgress, error) {
	out := new(ArbiterGameGameNotInProgress)
	if err := arbiterGame.abi.UnpackIntoInterface(out, "GameNotInProgress", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// ArbiterGameUnauthorizedCreator represents a UnauthorizedCreator error raised by the ArbiterGame contract.
type ArbiterGameUnauthorizedCreator struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error UnauthorizedCreator()
func ArbiterGameUnauthorizedCreatorErrorID() common.Hash {
	return common.HexToHash("0x8ef0dd5daa61993be5d020217ef1374f5aa1ebb6722e7d96ed76a4886eade979")
}

// UnpackUnauthorizedCreatorError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error UnauthorizedCreator()
func (arbiterGame *ArbiterGame) UnpackUnauthorizedCreatorError(raw []byte) (*ArbiterGameUnauthorizedCreator, error) {
	out := new(ArbiterGameUnauthorizedCreator)
	if err := arbiterGame.abi.UnpackIntoInterface(out, "UnauthorizedCreator", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// ArbiterGameUnexpectedCloneArguments represents a UnexpectedCloneArguments error raised by the ArbiterGame contract.
type ArbiterGameUnexpectedCloneArguments struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error UnexpectedCloneArguments()
func ArbiterGameUnexpectedCloneArgumentsErrorID() common.Hash {
	return common.HexToHash("0xcead084f180218735eac397469eb499e0dac73cf2a062ca0a0517b9a0cdcda07")
}

// UnpackUnexpectedCloneArgumentsError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error UnexpectedCloneArguments()
func (arbiterGame *ArbiterGame) UnpackUnexpectedCloneArgumentsError(raw []byte) (*ArbiterGameUnexpectedCloneArguments, error) {
	out := new(ArbiterGameUnexpectedCloneArguments)
	if err := arbiterGame.abi.UnpackIntoInterface(out, "UnexpectedCloneArguments", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BondVaultMetaData contains all meta data concerning the BondVault contract.
var BondVaultMetaData = bind.MetaData{
	ABI: "[{\"inputs\":[{\"internalType\":\"address\",\"name\":\"initializer_\",\"type\":\"address\"}],\"stateMutability\":\"nonpayable\",\"type\":\"constructor\"},{\"inputs\":[],\"name\":\"AlreadyInitialized\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"FailedCall\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"balance\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"needed\",\"type\":\"uint256\"}],\"name\":\"InsufficientBalance\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"}],\"name\":\"NoCredit\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NoPayouts\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NotInitialized\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NotInitializer\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"PayoutsExceedDeposits\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"bits\",\"type\":\"uint8\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"SafeCastOverflowedUintDowncast\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"number\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"expectedNumber\",\"type\":\"uint64\"}],\"name\":\"UnexpectedPayout\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"number\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"depositCount\",\"type\":\"uint256\"}],\"name\":\"UnknownDeposit\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ZeroAddress\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ZeroAmount\",\"type\":\"error\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"address\",\"name\":\"destination\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"Claimed\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint256\",\"name\":\"number\",\"type\":\"uint256\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint8\",\"name\":\"kind\",\"type\":\"uint8\"},{\"indexed\":false,\"internalType\":\"address\",\"name\":\"source\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"Credited\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint256\",\"name\":\"number\",\"type\":\"uint256\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"Deposited\",\"type\":\"event\"},{\"inputs\":[{\"internalType\":\"addresspayable\",\"name\":\"recipient\",\"type\":\"address\"}],\"name\":\"claim\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"addresspayable\",\"name\":\"destination\",\"type\":\"address\"}],\"name\":\"claimTo\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"firstNumber\",\"type\":\"uint64\"},{\"components\":[{\"internalType\":\"uint8\",\"name\":\"kind\",\"type\":\"uint8\"},{\"internalType\":\"address\",\"name\":\"source\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"internalType\":\"structBondVault.Payout[]\",\"name\":\"payouts\",\"type\":\"tuple[]\"},{\"internalType\":\"uint64\",\"name\":\"certifiedDepositCount\",\"type\":\"uint64\"},{\"internalType\":\"bytes[]\",\"name\":\"signatures\",\"type\":\"bytes[]\"}],\"name\":\"creditPayouts\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"}],\"name\":\"credits\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"deposit\",\"outputs\":[],\"stateMutability\":\"payable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"depositCount\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"count\",\"type\":\"uint256\"}],\"name\":\"getDepositHash\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"skipCount\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"limit\",\"type\":\"uint256\"}],\"name\":\"getDeposits\",\"outputs\":[{\"components\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint96\",\"name\":\"amount\",\"type\":\"uint96\"},{\"internalType\":\"bytes32\",\"name\":\"chainHash\",\"type\":\"bytes32\"}],\"internalType\":\"structBondVault.Deposit[]\",\"name\":\"page\",\"type\":\"tuple[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"contractSignerSet\",\"name\":\"relay_\",\"type\":\"address\"}],\"name\":\"initialize\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"initializer\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"payoutCount\",\"outputs\":[{\"internalType\":\"uint64\",\"name\":\"\",\"type\":\"uint64\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"payoutHash\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"relay\",\"outputs\":[{\"internalType\":\"contractSignerSet\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"totalClaimed\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"totalCredited\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"totalDeposited\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"}]",
	ID:  "2b3ffbe622b0930e93f8cf5cd3ffc93e31",
	Bin: "0x60a034606d57601f6111a938819003918201601f19168301916001600160401b03831184841017607157808492602094604052833981010312606d57516001600160a01b0381168103606d5760805260405161112390816100868239608051818181610b360152610c8b0152f35b5f80fd5b634e487b7160e01b5f52604160045260245ffdfe60808060405260033611610011575f80fd5b5f905f3560e01c908163067b23c314610d4e575080631e83409a14610d125780632dfdf0b514610cf55780632e32bce014610cd85780635783180914610caf5780639ce110d714610c5f578063a262f5f814610c22578063b59589d114610bf0578063c4d66de814610aed578063c9f1918014610592578063d3752830146103f6578063d54ad2a1146103d8578063e880696a146103b1578063f340fa0114610132578063fe5ff468146100ed5763ff50abdc146100cd575f80fd5b346100ea57806003193601126100ea576020600254604051908152f35b80fd5b50346100ea5760206003193601126100ea57604060209173ffffffffffffffffffffffffffffffffffffffff610121610d68565b168152600583522054604051908152f35b5060206003193601126100ea57610147610d68565b73ffffffffffffffffffffffffffffffffffffffff825416156103895773ffffffffffffffffffffffffffffffffffffffff1680156103615734156103395760065461019281610ef9565b60405160208101918252836040820152346060820152606081526101b7608082610e15565b5190206bffffffffffffffffffffffff341161030857604051916101da83610dcc565b83835260208301906bffffffffffffffffffffffff3416825260408401928352680100000000000000008110156102db5780600161021b9201600655610e9c565b9390936102af5751905160a01b7fffffffffffffffffffffffff00000000000000000000000000000000000000001673ffffffffffffffffffffffffffffffffffffffff91909116178255516001919091015560025461027c903490610e56565b6002556006547f1599c0fcf897af5babc2bfcf707f5dc050f841b044d97c3251ecec35b9abf80b6020604051348152a380f35b6024867f4e487b7100000000000000000000000000000000000000000000000000000000815280600452fd5b6024867f4e487b710000000000000000000000000000000000000000000000000000000081526041600452fd5b6044847f6dfcc650000000000000000000000000000000000000000000000000000000008152606060045234602452fd5b6004827f1f2a2005000000000000000000000000000000000000000000000000000000008152fd5b6004827fd92e233d000000000000000000000000000000000000000000000000000000008152fd5b6004827f87138d5c000000000000000000000000000000000000000000000000000000008152fd5b50346100ea5760206003193601126100ea5760206103d0600435610ef9565b604051908152f35b50346100ea57806003193601126100ea576020600454604051908152f35b50346100ea5760406003193601126100ea576004356024356006548281039081111502908180821091180218907fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe061046661045084610e84565b9361045e6040519586610e15565b808552610e84565b01835b818110610569575050825b82518110156104e7578061049261048d60019385610e56565b610e9c565b5082604051916104a183610dcc565b805473ffffffffffffffffffffffffffffffffffffffff8116845260a01c6020840152015460408201526104d58286610ee5565b526104e08185610ee5565b5001610474565b505090604051918291602083016020845282518091526020604085019301915b818110610515575050500390f35b91935091602060606001926040875173ffffffffffffffffffffffffffffffffffffffff81511683526bffffffffffffffffffffffff85820151168584015201516040820152019401910191849392610507565b60209060405161057881610dcc565b868152868382015286604082015282828701015201610469565b5034610825576080600319360112610825576004359067ffffffffffffffff8216809203610825576024359067ffffffffffffffff821161082557366023830112156108255781600401359267ffffffffffffffff8411610825573660248560071b85010111610825576044359067ffffffffffffffff8216809203610825576064359067ffffffffffffffff821161082557366023830112156108255781600401359167ffffffffffffffff8311610825578260051b9136602484840101116108255767ffffffffffffffff5f5460a01c169061068467ffffffffffffffff61067b84610dac565b16821492610dac565b9115610ab35750508615610a8b575f5b87811015610856578060071b8701905f5467ffffffffffffffff8160a01c1667ffffffffffffffff8114610829577bffffffffffffffff000000000000000000000000000000000000000060017fffffffff0000000000000000ffffffffffffffffffffffffffffffffffffffff920160a01b169116175f5560015491604051906020820193845260248101359160ff831680930361082557606073ffffffffffffffffffffffffffffffffffffffff600196838660407f9988282f8f2838f42dd7d44e9cc9796c50be61b675c714718b0050f66c5b32cd96015260448601918361077e84610d8b565b168583015260846064880197856107948a610d8b565b1660808501520135918260a082015260a081526107b260c082610e15565b51902089556107c381600354610e56565b600355826107d087610e63565b165f52600560205260405f206107e7828254610e56565b90558261080b61080567ffffffffffffffff5f5460a01c1698610e63565b93610e63565b60405198895216602088015260408701521693a301610694565b5f80fd5b7f4e487b71000000000000000000000000000000000000000000000000000000005f52601160045260245ffd5b5073ffffffffffffffffffffffffffffffffffffffff61087585610ef9565b5f5495600154916040519160208301937f43d8d9e4c2fc1fb3677013c819826342ebeee8419d63db85771d274c95e643c8855246604085015230606085015267ffffffffffffffff8a60a01c16608085015260a084015260c083015260e082015260e081526108e661010082610e15565b519020941692833b156108255793919084916040519586947f7678af620000000000000000000000000000000000000000000000000000000086526044860190600487015260406024870152526064808501918501019260248301925f907fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffbd813603015b8383106109dc578a885f81808b03818e5afa80156109d1576109be575b50600354600254106109965780f35b807fbc98ff340000000000000000000000000000000000000000000000000000000060049252fd5b6109ca91505f90610e15565b5f81610987565b6040513d5f823e3d90fd5b919395909294967fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff9c908203018652863582811215610825578301906044602483013592019167ffffffffffffffff8111610825578036038313610825576020827fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe0601f8480600198869897879852868601375f858286010152011601019801960193019091889695949261096a565b7fc0aa4e84000000000000000000000000000000000000000000000000000000005f5260045ffd5b67ffffffffffffffff92507f9e1d97a1000000000000000000000000000000000000000000000000000000005f526004521660245260445ffd5b346108255760206003193601126108255760043573ffffffffffffffffffffffffffffffffffffffff81168091036108255773ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000163303610bc8575f5473ffffffffffffffffffffffffffffffffffffffff8116610ba0577fffffffffffffffffffffffff000000000000000000000000000000000000000016175f55005b7f0dc149f0000000000000000000000000000000000000000000000000000000005f5260045ffd5b7fceeb95b3000000000000000000000000000000000000000000000000000000005f5260045ffd5b34610825575f60031936011261082557602073ffffffffffffffffffffffffffffffffffffffff5f5416604051908152f35b346108255760206003193601126108255760043573ffffffffffffffffffffffffffffffffffffffff8116810361082557610c5d9033610f78565b005b34610825575f60031936011261082557602060405173ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000168152f35b34610825575f60031936011261082557602067ffffffffffffffff5f5460a01c16604051908152f35b34610825575f600319360112610825576020600154604051908152f35b34610825575f600319360112610825576020600654604051908152f35b346108255760206003193601126108255760043573ffffffffffffffffffffffffffffffffffffffff81169081810361082557610c5d91610f78565b34610825575f600319360112610825576020906003548152f35b6004359073ffffffffffffffffffffffffffffffffffffffff8216820361082557565b359073ffffffffffffffffffffffffffffffffffffffff8216820361082557565b67ffffffffffffffff60019116019067ffffffffffffffff821161082957565b6060810190811067ffffffffffffffff821117610de857604052565b7f4e487b71000000000000000000000000000000000000000000000000000000005f52604160045260245ffd5b90601f7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe0910116810190811067ffffffffffffffff821117610de857604052565b9190820180921161082957565b3573ffffffffffffffffffffffffffffffffffffffff811681036108255790565b67ffffffffffffffff8111610de85760051b60200190565b600654811015610eb85760065f5260205f209060011b01905f90565b7f4e487b71000000000000000000000000000000000000000000000000000000005f52603260045260245ffd5b8051821015610eb85760209160051b010190565b600654808211610f49575080610f0e57505f90565b7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff810190811161082957610f43600191610e9c565b50015490565b907faced2817000000000000000000000000000000000000000000000000000000005f5260045260245260445ffd5b73ffffffffffffffffffffffffffffffffffffffff1690815f52600560205260405f205490811561103f5773ffffffffffffffffffffffffffffffffffffffff8116928315611017577ff7a40077ff7a04c7e61f6f26fb13774259ddf1b6bce9ecf26a8276cdd3992683604061101595835f5260056020525f8281205561100186600454610e56565b6004558151908152856020820152a261106b565b565b7fd92e233d000000000000000000000000000000000000000000000000000000005f5260045ffd5b827f6385746f000000000000000000000000000000000000000000000000000000005f5260045260245ffd5b8147106110f357604051906020820182811067ffffffffffffffff821117610de8575f9373ffffffffffffffffffffffffffffffffffffffff859493858095819560405252165af1156110ba57565b3d156110cb576040513d5f823e3d90fd5b7fd6bda275000000000000000000000000000000000000000000000000000000005f5260045ffd5b50477fcf479181000000000000000000000000000000000000000000000000000000005f5260045260245260445ffd",
}

// BondVault is an auto generated Go binding around an Ethereum contract.
type BondVault struct {
	abi abi.ABI
}

// GetABI returns the ABI associated with this contract binding.
func (c *BondVault) GetABI() abi.ABI {
	return c.abi
}

// NewBondVault creates a new instance of BondVault.
func NewBondVault() *BondVault {
	parsed, err := BondVaultMetaData.ParseABI()
	if err != nil {
		panic(errors.New("invalid ABI: " + err.Error()))
	}
	return &BondVault{abi: *parsed}
}

// Instance creates a wrapper for a deployed contract instance at the given address.
// Use this to create the instance object passed to abigen v2 library functions Call, Transact, etc.
func (c *BondVault) Instance(backend bind.ContractBackend, addr common.Address) *bind.BoundContract {
	return bind.NewBoundContract(addr, c.abi, backend, backend, backend)
}

// PackConstructor is the Go binding used to pack the parameters required for
// contract deployment.
//
// Solidity: constructor(address initializer_) returns()
func (bondVault *BondVault) PackConstructor(initializer_ common.Address) []byte {
	enc, err := bondVault.abi.Pack("", initializer_)
	if err != nil {
		panic(err)
	}
	return enc
}

// PackClaim is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x1e83409a.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function claim(address recipient) returns()
func (bondVault *BondVault) PackClaim(recipient common.Address) []byte {
	enc, err := bondVault.abi.Pack("claim", recipient)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackClaim is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x1e83409a.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function claim(address recipient) returns()
func (bondVault *BondVault) TryPackClaim(recipient common.Address) ([]byte, error) {
	return bondVault.abi.Pack("claim", recipient)
}

// PackClaimTo is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xa262f5f8.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function claimTo(address destination) returns()
func (bondVault *BondVault) PackClaimTo(destination common.Address) []byte {
	enc, err := bondVault.abi.Pack("claimTo", destination)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackClaimTo is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xa262f5f8.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function claimTo(address destination) returns()
func (bondVault *BondVault) TryPackClaimTo(destination common.Address) ([]byte, error) {
	return bondVault.abi.Pack("claimTo", destination)
}

// PackCreditPayouts is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc9f19180.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function creditPayouts(uint64 firstNumber, (uint8,address,address,uint256)[] payouts, uint64 certifiedDepositCount, bytes[] signatures) returns()
func (bondVault *BondVault) PackCreditPayouts(firstNumber uint64, payouts []BondVaultPayout, certifiedDepositCount uint64, signatures [][]byte) []byte {
	enc, err := bondVault.abi.Pack("creditPayouts", firstNumber, payouts, certifiedDepositCount, signatures)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackCreditPayouts is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc9f19180.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function creditPayouts(uint64 firstNumber, (uint8,address,address,uint256)[] payouts, uint64 certifiedDepositCount, bytes[] signatures) returns()
func (bondVault *BondVault) TryPackCreditPayouts(firstNumber uint64, payouts []BondVaultPayout, certifiedDepositCount uint64, signatures [][]byte) ([]byte, error) {
	return bondVault.abi.Pack("creditPayouts", firstNumber, payouts, certifiedDepositCount, signatures)
}

// PackCredits is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xfe5ff468.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function credits(address recipient) view returns(uint256 amount)
func (bondVault *BondVault) PackCredits(recipient common.Address) []byte {
	enc, err := bondVault.abi.Pack("credits", recipient)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackCredits is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xfe5ff468.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function credits(address recipient) view returns(uint256 amount)
func (bondVault *BondVault) TryPackCredits(recipient common.Address) ([]byte, error) {
	return bondVault.abi.Pack("credits", recipient)
}

// UnpackCredits is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xfe5ff468.
//
// Solidity: function credits(address recipient) view returns(uint256 amount)
func (bondVault *BondVault) UnpackCredits(data []byte) (*big.Int, error) {
	out, err := bondVault.abi.Unpack("credits", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackDeposit is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf340fa01.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function deposit(address account) payable returns()
func (bondVault *BondVault) PackDeposit(account common.Address) []byte {
	enc, err := bondVault.abi.Pack("deposit", account)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDeposit is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf340fa01.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function deposit(address account) payable returns()
func (bondVault *BondVault) TryPackDeposit(account common.Address) ([]byte, error) {
	return bondVault.abi.Pack("deposit", account)
}

// PackDepositCount is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x2dfdf0b5.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function depositCount() view returns(uint256)
func (bondVault *BondVault) PackDepositCount() []byte {
	enc, err := bondVault.abi.Pack("depositCount")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDepositCount is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x2dfdf0b5.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function depositCount() view returns(uint256)
func (bondVault *BondVault) TryPackDepositCount() ([]byte, error) {
	return bondVault.abi.Pack("depositCount")
}

// UnpackDepositCount is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x2dfdf0b5.
//
// Solidity: function depositCount() view returns(uint256)
func (bondVault *BondVault) UnpackDepositCount(data []byte) (*big.Int, error) {
	out, err := bondVault.abi.Unpack("depositCount", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackGetDepositHash is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe880696a.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getDepositHash(uint256 count) view returns(bytes32)
func (bondVault *BondVault) PackGetDepositHash(count *big.Int) []byte {
	enc, err := bondVault.abi.Pack("getDepositHash", count)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetDepositHash is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe880696a.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getDepositHash(uint256 count) view returns(bytes32)
func (bondVault *BondVault) TryPackGetDepositHash(count *big.Int) ([]byte, error) {
	return bondVault.abi.Pack("getDepositHash", count)
}

// UnpackGetDepositHash is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xe880696a.
//
// Solidity: function getDepositHash(uint256 count) view returns(bytes32)
func (bondVault *BondVault) UnpackGetDepositHash(data []byte) ([32]byte, error) {
	out, err := bondVault.abi.Unpack("getDepositHash", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackGetDeposits is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd3752830.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getDeposits(uint256 skipCount, uint256 limit) view returns((address,uint96,bytes32)[] page)
func (bondVault *BondVault) PackGetDeposits(skipCount *big.Int, limit *big.Int) []byte {
	enc, err := bondVault.abi.Pack("getDeposits", skipCount, limit)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetDeposits is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd3752830.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getDeposits(uint256 skipCount, uint256 limit) view returns((address,uint96,bytes32)[] page)
func (bondVault *BondVault) TryPackGetDeposits(skipCount *big.Int, limit *big.Int) ([]byte, error) {
	return bondVault.abi.Pack("getDeposits", skipCount, limit)
}

// UnpackGetDeposits is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xd3752830.
//
// Solidity: function getDeposits(uint256 skipCount, uint256 limit) view returns((address,uint96,bytes32)[] page)
func (bondVault *BondVault) UnpackGetDeposits(data []byte) ([]BondVaultDeposit, error) {
	out, err := bondVault.abi.Unpack("getDeposits", data)
	if err != nil {
		return *new([]BondVaultDeposit), err
	}
	out0 := *abi.ConvertType(out[0], new([]BondVaultDeposit)).(*[]BondVaultDeposit)
	return out0, nil
}

// PackInitialize is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc4d66de8.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function initialize(address relay_) returns()
func (bondVault *BondVault) PackInitialize(relay common.Address) []byte {
	enc, err := bondVault.abi.Pack("initialize", relay)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackInitialize is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc4d66de8.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function initialize(address relay_) returns()
func (bondVault *BondVault) TryPackInitialize(relay common.Address) ([]byte, error) {
	return bondVault.abi.Pack("initialize", relay)
}

// PackInitializer is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x9ce110d7.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function initializer() view returns(address)
func (bondVault *BondVault) PackInitializer() []byte {
	enc, err := bondVault.abi.Pack("initializer")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackInitializer is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x9ce110d7.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function initializer() view returns(address)
func (bondVault *BondVault) TryPackInitializer() ([]byte, error) {
	return bondVault.abi.Pack("initializer")
}

// UnpackInitializer is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x9ce110d7.
//
// Solidity: function initializer() view returns(address)
func (bondVault *BondVault) UnpackInitializer(data []byte) (common.Address, error) {
	out, err := bondVault.abi.Unpack("initializer", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackPayoutCount is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x57831809.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function payoutCount() view returns(uint64)
func (bondVault *BondVault) PackPayoutCount() []byte {
	enc, err := bondVault.abi.Pack("payoutCount")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPayoutCount is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x57831809.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function payoutCount() view returns(uint64)
func (bondVault *BondVault) TryPackPayoutCount() ([]byte, error) {
	return bondVault.abi.Pack("payoutCount")
}

// UnpackPayoutCount is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x57831809.
//
// Solidity: function payoutCount() view returns(uint64)
func (bondVault *BondVault) UnpackPayoutCount(data []byte) (uint64, error) {
	out, err := bondVault.abi.Unpack("payoutCount", data)
	if err != nil {
		return *new(uint64), err
	}
	out0 := *abi.ConvertType(out[0], new(uint64)).(*uint64)
	return out0, nil
}

// PackPayoutHash is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x2e32bce0.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function payoutHash() view returns(bytes32)
func (bondVault *BondVault) PackPayoutHash() []byte {
	enc, err := bondVault.abi.Pack("payoutHash")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPayoutHash is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x2e32bce0.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function payoutHash() view returns(bytes32)
func (bondVault *BondVault) TryPackPayoutHash() ([]byte, error) {
	return bondVault.abi.Pack("payoutHash")
}

// UnpackPayoutHash is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x2e32bce0.
//
// Solidity: function payoutHash() view returns(bytes32)
func (bondVault *BondVault) UnpackPayoutHash(data []byte) ([32]byte, error) {
	out, err := bondVault.abi.Unpack("payoutHash", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackRelay is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xb59589d1.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function relay() view returns(address)
func (bondVault *BondVault) PackRelay() []byte {
	enc, err := bondVault.abi.Pack("relay")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRelay is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xb59589d1.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function relay() view returns(address)
func (bondVault *BondVault) TryPackRelay() ([]byte, error) {
	return bondVault.abi.Pack("relay")
}

// UnpackRelay is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xb59589d1.
//
// Solidity: function relay() view returns(address)
func (bondVault *BondVault) UnpackRelay(data []byte) (common.Address, error) {
	out, err := bondVault.abi.Unpack("relay", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackTotalClaimed is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd54ad2a1.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function totalClaimed() view returns(uint256)
func (bondVault *BondVault) PackTotalClaimed() []byte {
	enc, err := bondVault.abi.Pack("totalClaimed")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackTotalClaimed is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd54ad2a1.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function totalClaimed() view returns(uint256)
func (bondVault *BondVault) TryPackTotalClaimed() ([]byte, error) {
	return bondVault.abi.Pack("totalClaimed")
}

// UnpackTotalClaimed is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xd54ad2a1.
//
// Solidity: function totalClaimed() view returns(uint256)
func (bondVault *BondVault) UnpackTotalClaimed(data []byte) (*big.Int, error) {
	out, err := bondVault.abi.Unpack("totalClaimed", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackTotalCredited is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x067b23c3.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function totalCredited() view returns(uint256)
func (bondVault *BondVault) PackTotalCredited() []byte {
	enc, err := bondVault.abi.Pack("totalCredited")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackTotalCredited is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x067b23c3.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function totalCredited() view returns(uint256)
func (bondVault *BondVault) TryPackTotalCredited() ([]byte, error) {
	return bondVault.abi.Pack("totalCredited")
}

// UnpackTotalCredited is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x067b23c3.
//
// Solidity: function totalCredited() view returns(uint256)
func (bondVault *BondVault) UnpackTotalCredited(data []byte) (*big.Int, error) {
	out, err := bondVault.abi.Unpack("totalCredited", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackTotalDeposited is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xff50abdc.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function totalDeposited() view returns(uint256)
func (bondVault *BondVault) PackTotalDeposited() []byte {
	enc, err := bondVault.abi.Pack("totalDeposited")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackTotalDeposited is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xff50abdc.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function totalDeposited() view returns(uint256)
func (bondVault *BondVault) TryPackTotalDeposited() ([]byte, error) {
	return bondVault.abi.Pack("totalDeposited")
}

// UnpackTotalDeposited is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xff50abdc.
//
// Solidity: function totalDeposited() view returns(uint256)
func (bondVault *BondVault) UnpackTotalDeposited(data []byte) (*big.Int, error) {
	out, err := bondVault.abi.Unpack("totalDeposited", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// BondVaultClaimed represents a Claimed event raised by the BondVault contract.
type BondVaultClaimed struct {
	Recipient   common.Address
	Destination common.Address
	Amount      *big.Int
	Raw         *types.Log // Blockchain specific contextual infos
}

const BondVaultClaimedEventName = "Claimed"

// ContractEventName returns the user-defined event name.
func (BondVaultClaimed) ContractEventName() string {
	return BondVaultClaimedEventName
}

// UnpackClaimedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Claimed(address indexed recipient, address destination, uint256 amount)
func (bondVault *BondVault) UnpackClaimedEvent(log *types.Log) (*BondVaultClaimed, error) {
	event := "Claimed"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != bondVault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(BondVaultClaimed)
	if len(log.Data) > 0 {
		if err := bondVault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range bondVault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// BondVaultCredited represents a Credited event raised by the BondVault contract.
type BondVaultCredited struct {
	Number    *big.Int
	Recipient common.Address
	Kind      uint8
	Source    common.Address
	Amount    *big.Int
	Raw       *types.Log // Blockchain specific contextual infos
}

const BondVaultCreditedEventName = "Credited"

// ContractEventName returns the user-defined event name.
func (BondVaultCredited) ContractEventName() string {
	return BondVaultCreditedEventName
}

// UnpackCreditedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Credited(uint256 indexed number, address indexed recipient, uint8 kind, address source, uint256 amount)
func (bondVault *BondVault) UnpackCreditedEvent(log *types.Log) (*BondVaultCredited, error) {
	event := "Credited"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != bondVault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(BondVaultCredited)
	if len(log.Data) > 0 {
		if err := bondVault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range bondVault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// BondVaultDeposited represents a Deposited event raised by the BondVault contract.
type BondVaultDeposited struct {
	Number  *big.Int
	Account common.Address
	Amount  *big.Int
	Raw     *types.Log // Blockchain specific contextual infos
}

const BondVaultDepositedEventName = "Deposited"

// ContractEventName returns the user-defined event name.
func (BondVaultDeposited) ContractEventName() string {
	return BondVaultDepositedEventName
}

// UnpackDepositedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Deposited(uint256 indexed number, address indexed account, uint256 amount)
func (bondVault *BondVault) UnpackDepositedEvent(log *types.Log) (*BondVaultDeposited, error) {
	event := "Deposited"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != bondVault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(BondVaultDeposited)
	if len(log.Data) > 0 {
		if err := bondVault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range bondVault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// UnpackError attempts to decode the provided error data using user-defined
// error definitions.
func (bondVault *BondVault) UnpackError(raw []byte) (any, error) {
	if bytes.Equal(raw[:4], bondVault.abi.Errors["AlreadyInitialized"].ID.Bytes()[:4]) {
		return bondVault.UnpackAlreadyInitializedError(raw[4:])
	}
	if bytes.Equal(raw[:4], bondVault.abi.Errors["FailedCall"].ID.Bytes()[:4]) {
		return bondVault.UnpackFailedCallError(raw[4:])
	}
	if bytes.Equal(raw[:4], bondVault.abi.Errors["InsufficientBalance"].ID.Bytes()[:4]) {
		return bondVault.UnpackInsufficientBalanceError(raw[4:])
	}
	if bytes.Equal(raw[:4], bondVault.abi.Errors["NoCredit"].ID.Bytes()[:4]) {
		return bondVault.UnpackNoCreditError(raw[4:])
	}
	if bytes.Equal(raw[:4], bondVault.abi.Errors["NoPayouts"].ID.Bytes()[:4]) {
		return bondVault.UnpackNoPayoutsError(raw[4:])
	}
	if bytes.Equal(raw[:4], bondVault.abi.Errors["NotInitialized"].ID.Bytes()[:4]) {
		return bondVault.UnpackNotInitializedError(raw[4:])
	}
	if bytes.Equal(raw[:4], bondVault.abi.Errors["NotInitializer"].ID.Bytes()[:4]) {
		return bondVault.UnpackNotInitializerError(raw[4:])
	}
	if bytes.Equal(raw[:4], bondVault.abi.Errors["PayoutsExceedDeposits"].ID.Bytes()[:4]) {
		return bondVault.UnpackPayoutsExceedDepositsError(raw[4:])
	}
	if bytes.Equal(raw[:4], bondVault.abi.Errors["SafeCastOverflowedUintDowncast"].ID.Bytes()[:4]) {
		return bondVault.UnpackSafeCastOverflowedUintDowncastError(raw[4:])
	}
	if bytes.Equal(raw[:4], bondVault.abi.Errors["UnexpectedPayout"].ID.Bytes()[:4]) {
		return bondVault.UnpackUnexpectedPayoutError(raw[4:])
	}
	if bytes.Equal(raw[:4], bondVault.abi.Errors["UnknownDeposit"].ID.Bytes()[:4]) {
		return bondVault.UnpackUnknownDepositError(raw[4:])
	}
	if bytes.Equal(raw[:4], bondVault.abi.Errors["ZeroAddress"].ID.Bytes()[:4]) {
		return bondVault.UnpackZeroAddressError(raw[4:])
	}
	if bytes.Equal(raw[:4], bondVault.abi.Errors["ZeroAmount"].ID.Bytes()[:4]) {
		return bondVault.UnpackZeroAmountError(raw[4:])
	}
	return nil, errors.New("Unknown error")
}

// BondVaultAlreadyInitialized represents a AlreadyInitialized error raised by the BondVault contract.
type BondVaultAlreadyInitialized struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error AlreadyInitialized()
func BondVaultAlreadyInitializedErrorID() common.Hash {
	return common.HexToHash("0x0dc149f07762891dbcea3fe72770f3d63a1863fc54b2f084e8c59ec476996927")
}

// UnpackAlreadyInitializedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error AlreadyInitialized()
func (bondVault *BondVault) UnpackAlreadyInitializedError(raw []byte) (*BondVaultAlreadyInitialized, error) {
	out := new(BondVaultAlreadyInitialized)
	if err := bondVault.abi.UnpackIntoInterface(out, "AlreadyInitialized", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BondVaultFailedCall represents a FailedCall error raised by the BondVault contract.
type BondVaultFailedCall struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error FailedCall()
func BondVaultFailedCallErrorID() common.Hash {
	return common.HexToHash("0xd6bda27508c0fb6d8a39b4b122878dab26f731a7d4e4abe711dd3731899052a4")
}

// UnpackFailedCallError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error FailedCall()
func (bondVault *BondVault) UnpackFailedCallError(raw []byte) (*BondVaultFailedCall, error) {
	out := new(BondVaultFailedCall)
	if err := bondVault.abi.UnpackIntoInterface(out, "FailedCall", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BondVaultInsufficientBalance represents a InsufficientBalance error raised by the BondVault contract.
type BondVaultInsufficientBalance struct {
	Balance *big.Int
	Needed  *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error InsufficientBalance(uint256 balance, uint256 needed)
func BondVaultInsufficientBalanceErrorID() common.Hash {
	return common.HexToHash("0xcf4791818fba6e019216eb4864093b4947f674afada5d305e57d598b641dad1d")
}

// UnpackInsufficientBalanceError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error InsufficientBalance(uint256 balance, uint256 needed)
func (bondVault *BondVault) UnpackInsufficientBalanceError(raw []byte) (*BondVaultInsufficientBalance, error) {
	out := new(BondVaultInsufficientBalance)
	if err := bondVault.abi.UnpackIntoInterface(out, "InsufficientBalance", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BondVaultNoCredit represents a NoCredit error raised by the BondVault contract.
type BondVaultNoCredit struct {
	Recipient common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NoCredit(address recipient)
func BondVaultNoCreditErrorID() common.Hash {
	return common.HexToHash("0x6385746fcefe8edde7204ab2688cf3a9703f55184b5a77e217814dada566d089")
}

// UnpackNoCreditError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NoCredit(address recipient)
func (bondVault *BondVault) UnpackNoCreditError(raw []byte) (*BondVaultNoCredit, error) {
	out := new(BondVaultNoCredit)
	if err := bondVault.abi.UnpackIntoInterface(out, "NoCredit", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BondVaultNoPayouts represents a NoPayouts error raised by the BondVault contract.
type BondVaultNoPayouts struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NoPayouts()
func BondVaultNoPayoutsErrorID() common.Hash {
	return common.HexToHash("0xc0aa4e848332518d285255847a695aed12499c3c8593a9de495839da0ae12653")
}

// UnpackNoPayoutsError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NoPayouts()
func (bondVault *BondVault) UnpackNoPayoutsError(raw []byte) (*BondVaultNoPayouts, error) {
	out := new(BondVaultNoPayouts)
	if err := bondVault.abi.UnpackIntoInterface(out, "NoPayouts", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BondVaultNotInitialized represents a NotInitialized error raised by the BondVault contract.
type BondVaultNotInitialized struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotInitialized()
func BondVaultNotInitializedErrorID() common.Hash {
	return common.HexToHash("0x87138d5c8c2e77cb9f25c07b03277aad63d22f6a05255580ec55d2c21666e734")
}

// UnpackNotInitializedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotInitialized()
func (bondVault *BondVault) UnpackNotInitializedError(raw []byte) (*BondVaultNotInitialized, error) {
	out := new(BondVaultNotInitialized)
	if err := bondVault.abi.UnpackIntoInterface(out, "NotInitialized", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BondVaultNotInitializer represents a NotInitializer error raised by the BondVault contract.
type BondVaultNotInitializer struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotInitializer()
func BondVaultNotInitializerErrorID() common.Hash {
	return common.HexToHash("0xceeb95b38868e5bd14d64b972103e31845185a646efadf0bc5bf0b398bf70dd5")
}

// UnpackNotInitializerError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotInitializer()
func (bondVault *BondVault) UnpackNotInitializerError(raw []byte) (*BondVaultNotInitializer, error) {
	out := new(BondVaultNotInitializer)
	if err := bondVault.abi.UnpackIntoInterface(out, "NotInitializer", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BondVaultPayoutsExceedDeposits represents a PayoutsExceedDeposits error raised by the BondVault contract.
type BondVaultPayoutsExceedDeposits struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error PayoutsExceedDeposits()
func BondVaultPayoutsExceedDepositsErrorID() common.Hash {
	return common.HexToHash("0xbc98ff34b0fc4d61826a93a80f1aeded25259e32008559027e500706e5e7994e")
}

// UnpackPayoutsExceedDepositsError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error PayoutsExceedDeposits()
func (bondVault *BondVault) UnpackPayoutsExceedDepositsError(raw []byte) (*BondVaultPayoutsExceedDeposits, error) {
	out := new(BondVaultPayoutsExceedDeposits)
	if err := bondVault.abi.UnpackIntoInterface(out, "PayoutsExceedDeposits", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BondVaultSafeCastOverflowedUintDowncast represents a SafeCastOverflowedUintDowncast error raised by the BondVault contract.
type BondVaultSafeCastOverflowedUintDowncast struct {
	Bits  uint8
	Value *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error SafeCastOverflowedUintDowncast(uint8 bits, uint256 value)
func BondVaultSafeCastOverflowedUintDowncastErrorID() common.Hash {
	return common.HexToHash("0x6dfcc6503a32754ce7a89698e18201fc5294fd4aad43edefee786f88423b1a12")
}

// UnpackSafeCastOverflowedUintDowncastError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error SafeCastOverflowedUintDowncast(uint8 bits, uint256 value)
func (bondVault *BondVault) UnpackSafeCastOverflowedUintDowncastError(raw []byte) (*BondVaultSafeCastOverflowedUintDowncast, error) {
	out := new(BondVaultSafeCastOverflowedUintDowncast)
	if err := bondVault.abi.UnpackIntoInterface(out, "SafeCastOverflowedUintDowncast", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BondVaultUnexpectedPayout represents a UnexpectedPayout error raised by the BondVault contract.
type BondVaultUnexpectedPayout struct {
	Number         uint64
	ExpectedNumber uint64
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error UnexpectedPayout(uint64 number, uint64 expectedNumber)
func BondVaultUnexpectedPayoutErrorID() common.Hash {
	return common.HexToHash("0x9e1d97a166b3778dfbdb3c6bfd5d911fac68c246516d06aac959fe33e0063556")
}

// UnpackUnexpectedPayoutError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error UnexpectedPayout(uint64 number, uint64 expectedNumber)
func (bondVault *BondVault) UnpackUnexpectedPayoutError(raw []byte) (*BondVaultUnexpectedPayout, error) {
	out := new(BondVaultUnexpectedPayout)
	if err := bondVault.abi.UnpackIntoInterface(out, "UnexpectedPayout", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BondVaultUnknownDeposit represents a UnknownDeposit error raised by the BondVault contract.
type BondVaultUnknownDeposit struct {
	Number       *big.Int
	DepositCount *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error UnknownDeposit(uint256 number, uint256 depositCount)
func BondVaultUnknownDepositErrorID() common.Hash {
	return common.HexToHash("0xaced28175e3c3771a36c6db8a12b8f136529db8b364852890c6164e31f0b67cc")
}

// UnpackUnknownDepositError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error UnknownDeposit(uint256 number, uint256 depositCount)
func (bondVault *BondVault) UnpackUnknownDepositError(raw []byte) (*BondVaultUnknownDeposit, error) {
	out := new(BondVaultUnknownDeposit)
	if err := bondVault.abi.UnpackIntoInterface(out, "UnknownDeposit", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BondVaultZeroAddress represents a ZeroAddress error raised by the BondVault contract.
type BondVaultZeroAddress struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ZeroAddress()
func BondVaultZeroAddressErrorID() common.Hash {
	return common.HexToHash("0xd92e233df2717d4a40030e20904abd27b68fcbeede117eaaccbbdac9618c8c73")
}

// UnpackZeroAddressError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ZeroAddress()
func (bondVault *BondVault) UnpackZeroAddressError(raw []byte) (*BondVaultZeroAddress, error) {
	out := new(BondVaultZeroAddress)
	if err := bondVault.abi.UnpackIntoInterface(out, "ZeroAddress", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BondVaultZeroAmount represents a ZeroAmount error raised by the BondVault contract.
type BondVaultZeroAmount struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ZeroAmount()
func BondVaultZeroAmountErrorID() common.Hash {
	return common.HexToHash("0x1f2a2005cb66a8e145327e8814e243a0996aec9bfe1e15a495778b1236dbd485")
}

// UnpackZeroAmountError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ZeroAmount()
func (bondVault *BondVault) UnpackZeroAmountError(raw []byte) (*BondVaultZeroAmount, error) {
	out := new(BondVaultZeroAmount)
	if err := bondVault.abi.UnpackIntoInterface(out, "ZeroAmount", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// IAnchorStateRegistryMetaData contains all meta data concerning the IAnchorStateRegistry contract.
var IAnchorStateRegistryMetaData = bind.MetaData{
	ABI: "[{\"inputs\":[{\"internalType\":\"uint32\",\"name\":\"gameType\",\"type\":\"uint32\"}],\"name\":\"setRespectedGameType\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"updateRetirementTimestamp\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"}]",
	ID:  "5c6a19ac0a3b6982b0361730ebad3f78d0",
}

// IAnchorStateRegistry is an auto generated Go binding around an Ethereum contract.
type IAnchorStateRegistry struct {
	abi abi.ABI
}

// GetABI returns the ABI associated with this contract binding.
func (c *IAnchorStateRegistry) GetABI() abi.ABI {
	return c.abi
}

// NewIAnchorStateRegistry creates a new instance of IAnchorStateRegistry.
func NewIAnchorStateRegistry() *IAnchorStateRegistry {
	parsed, err := IAnchorStateRegistryMetaData.ParseABI()
	if err != nil {
		panic(errors.New("invalid ABI: " + err.Error()))
	}
	return &IAnchorStateRegistry{abi: *parsed}
}

// Instance creates a wrapper for a deployed contract instance at the given address.
// Use this to create the instance object passed to abigen v2 library functions Call, Transact, etc.
func (c *IAnchorStateRegistry) Instance(backend bind.ContractBackend, addr common.Address) *bind.BoundContract {
	return bind.NewBoundContract(addr, c.abi, backend, backend, backend)
}

// PackSetRespectedGameType is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7fc48504.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setRespectedGameType(uint32 gameType) returns()
func (iAnchorStateRegistry *IAnchorStateRegistry) PackSetRespectedGameType(gameType uint32) []byte {
	enc, err := iAnchorStateRegistry.abi.Pack("setRespectedGameType", gameType)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetRespectedGameType is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7fc48504.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setRespectedGameType(uint32 gameType) returns()
func (iAnchorStateRegistry *IAnchorStateRegistry) TryPackSetRespectedGameType(gameType uint32) ([]byte, error) {
	return iAnchorStateRegistry.abi.Pack("setRespectedGameType", gameType)
}

// PackUpdateRetirementTimestamp is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd5a3e12e.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function updateRetirementTimestamp() returns()
func (iAnchorStateRegistry *IAnchorStateRegistry) PackUpdateRetirementTimestamp() []byte {
	enc, err := iAnchorStateRegistry.abi.Pack("updateRetirementTimestamp")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackUpdateRetirementTimestamp is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd5a3e12e.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function updateRetirementTimestamp() returns()
func (iAnchorStateRegistry *IAnchorStateRegistry) TryPackUpdateRetirementTimestamp() ([]byte, error) {
	return iAnchorStateRegistry.abi.Pack("updateRetirementTimestamp")
}

// IDeputyPauseModuleMetaData contains all meta data concerning the IDeputyPauseModule contract.
var IDeputyPauseModuleMetaData = bind.MetaData{
	ABI: "[{\"inputs\":[{\"internalType\":\"string\",\"name\":\"revertData\",\"type\":\"string\"}],\"name\":\"DeputyPauseModule_ExecutionFailed\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"DeputyPauseModule_InvalidDeputy\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"DeputyPauseModule_NonceAlreadyUsed\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"DeputyPauseModule_SuperchainNotPaused\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"DeputyPauseModule_Unauthorized\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"deputy\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"nonce\",\"type\":\"bytes32\"},{\"internalType\":\"address\",\"name\":\"identifier\",\"type\":\"address\"},{\"internalType\":\"bytes\",\"name\":\"signature\",\"type\":\"bytes\"}],\"name\":\"pause\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"nonce\",\"type\":\"bytes32\"}],\"name\":\"usedNonces\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"}]",
	ID:  "721cc9b93aecdc15e9622262d72b8ef744",
}

// IDeputyPauseModule is an auto generated Go binding around an Ethereum contract.
type IDeputyPauseModule struct {
	abi abi.ABI
}

// GetABI returns the ABI associated with this contract binding.
func (c *IDeputyPauseModule) GetABI() abi.ABI {
	return c.abi
}

// NewIDeputyPauseModule creates a new instance of IDeputyPauseModule.
func NewIDeputyPauseModule() *IDeputyPauseModule {
	parsed, err := IDeputyPauseModuleMetaData.ParseABI()
	if err != nil {
		panic(errors.New("invalid ABI: " + err.Error()))
	}
	return &IDeputyPauseModule{abi: *parsed}
}

// Instance creates a wrapper for a deployed contract instance at the given address.
// Use this to create the instance object passed to abigen v2 library functions Call, Transact, etc.
func (c *IDeputyPauseModule) Instance(backend bind.ContractBackend, addr common.Address) *bind.BoundContract {
	return bind.NewBoundContract(addr, c.abi, backend, backend, backend)
}

// PackDeputy is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf1c9eed7.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function deputy() view returns(address)
func (iDeputyPauseModule *IDeputyPauseModule) PackDeputy() []byte {
	enc, err := iDeputyPauseModule.abi.Pack("deputy")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDeputy is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf1c9eed7.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function deputy() view returns(address)
func (iDeputyPauseModule *IDeputyPauseModule) TryPackDeputy() ([]byte, error) {
	return iDeputyPauseModule.abi.Pack("deputy")
}

// UnpackDeputy is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xf1c9eed7.
//
// Solidity: function deputy() view returns(address)
func (iDeputyPauseModule *IDeputyPauseModule) UnpackDeputy(data []byte) (common.Address, error) {
	out, err := iDeputyPauseModule.abi.Unpack("deputy", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackPause is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x142b53c9.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function pause(bytes32 nonce, address identifier, bytes signature) returns()
func (iDeputyPauseModule *IDeputyPauseModule) PackPause(nonce [32]byte, identifier common.Address, signature []byte) []byte {
	enc, err := iDeputyPauseModule.abi.Pack("pause", nonce, identifier, signature)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPause is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x142b53c9.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function pause(bytes32 nonce, address identifier, bytes signature) returns()
func (iDeputyPauseModule *IDeputyPauseModule) TryPackPause(nonce [32]byte, identifier common.Address, signature []byte) ([]byte, error) {
	return iDeputyPauseModule.abi.Pack("pause", nonce, identifier, signature)
}

// PackUsedNonces is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xfeb61724.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function usedNonces(bytes32 nonce) view returns(bool)
func (iDeputyPauseModule *IDeputyPauseModule) PackUsedNonces(nonce [32]byte) []byte {
	enc, err := iDeputyPauseModule.abi.Pack("usedNonces", nonce)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackUsedNonces is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xfeb61724.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function usedNonces(bytes32 nonce) view returns(bool)
func (iDeputyPauseModule *IDeputyPauseModule) TryPackUsedNonces(nonce [32]byte) ([]byte, error) {
	return iDeputyPauseModule.abi.Pack("usedNonces", nonce)
}

// UnpackUsedNonces is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xfeb61724.
//
// Solidity: function usedNonces(bytes32 nonce) view returns(bool)
func (iDeputyPauseModule *IDeputyPauseModule) UnpackUsedNonces(data []byte) (bool, error) {
	out, err := iDeputyPauseModule.abi.Unpack("usedNonces", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// UnpackError attempts to decode the provided error data using user-defined
// error definitions.
func (iDeputyPauseModule *IDeputyPauseModule) UnpackError(raw []byte) (any, error) {
	if bytes.Equal(raw[:4], iDeputyPauseModule.abi.Errors["DeputyPauseModule_ExecutionFailed"].ID.Bytes()[:4]) {
		return iDeputyPauseModule.UnpackDeputyPauseModuleExecutionFailedError(raw[4:])
	}
	if bytes.Equal(raw[:4], iDeputyPauseModule.abi.Errors["DeputyPauseModule_InvalidDeputy"].ID.Bytes()[:4]) {
		return iDeputyPauseModule.UnpackDeputyPauseModuleInvalidDeputyError(raw[4:])
	}
	if bytes.Equal(raw[:4], iDeputyPauseModule.abi.Errors["DeputyPauseModule_NonceAlreadyUsed"].ID.Bytes()[:4]) {
		return iDeputyPauseModule.UnpackDeputyPauseModuleNonceAlreadyUsedError(raw[4:])
	}
	if bytes.Equal(raw[:4], iDeputyPauseModule.abi.Errors["DeputyPauseModule_SuperchainNotPaused"].ID.Bytes()[:4]) {
		return iDeputyPauseModule.UnpackDeputyPauseModuleSuperchainNotPausedError(raw[4:])
	}
	if bytes.Equal(raw[:4], iDeputyPauseModule.abi.Errors["DeputyPauseModule_Unauthorized"].ID.Bytes()[:4]) {
		return iDeputyPauseModule.UnpackDeputyPauseModuleUnauthorizedError(raw[4:])
	}
	return nil, errors.New("Unknown error")
}

// IDeputyPauseModuleDeputyPauseModuleExecutionFailed represents a DeputyPauseModule_ExecutionFailed error raised by the IDeputyPauseModule contract.
type IDeputyPauseModuleDeputyPauseModuleExecutionFailed struct {
	RevertData string
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error DeputyPauseModule_ExecutionFailed(string revertData)
func IDeputyPauseModuleDeputyPauseModuleExecutionFailedErrorID() common.Hash {
	return common.HexToHash("0x8d1364be648ed4497ccfe19de64bab6a4842cfcbb8088675807567968bcf9a3c")
}

// UnpackDeputyPauseModuleExecutionFailedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error DeputyPauseModule_ExecutionFailed(string revertData)
func (iDeputyPauseModule *IDeputyPauseModule) UnpackDeputyPauseModuleExecutionFailedError(raw []byte) (*IDeputyPauseModuleDeputyPauseModuleExecutionFailed, error) {
	out := new(IDeputyPauseModuleDeputyPauseModuleExecutionFailed)
	if err := iDeputyPauseModule.abi.UnpackIntoInterface(out, "DeputyPauseModule_ExecutionFailed", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// IDeputyPauseModuleDeputyPauseModuleInvalidDeputy represents a DeputyPauseModule_InvalidDeputy error raised by the IDeputyPauseModule contract.
type IDeputyPauseModuleDeputyPauseModuleInvalidDeputy struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error DeputyPauseModule_InvalidDeputy()
func IDeputyPauseModuleDeputyPauseModuleInvalidDeputyErrorID() common.Hash {
	return common.HexToHash("0x0618de0793b8e50a3b0b18e161fc7b63d132ac8a9fc97089466ceae7445d3866")
}

// UnpackDeputyPauseModuleInvalidDeputyError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error DeputyPauseModule_InvalidDeputy()
func (iDeputyPauseModule *IDeputyPauseModule) UnpackDeputyPauseModuleInvalidDeputyError(raw []byte) (*IDeputyPauseModuleDeputyPauseModuleInvalidDeputy, error) {
	out := new(IDeputyPauseModuleDeputyPauseModuleInvalidDeputy)
	if err := iDeputyPauseModule.abi.UnpackIntoInterface(out, "DeputyPauseModule_InvalidDeputy", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// IDeputyPauseModuleDeputyPauseModuleNonceAlreadyUsed represents a DeputyPauseModule_NonceAlreadyUsed error raised by the IDeputyPauseModule contract.
type IDeputyPauseModuleDeputyPauseModuleNonceAlreadyUsed struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error DeputyPauseModule_NonceAlreadyUsed()
func IDeputyPauseModuleDeputyPauseModuleNonceAlreadyUsedErrorID() common.Hash {
	return common.HexToHash("0x73134565aa200b5c18ae4939e55dbf7cc50cea58997dfc8148d98e242a3443cc")
}

// UnpackDeputyPauseModuleNonceAlreadyUsedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error DeputyPauseModule_NonceAlreadyUsed()
func (iDeputyPauseModule *IDeputyPauseModule) UnpackDeputyPauseModuleNonceAlreadyUsedError(raw []byte) (*IDeputyPauseModuleDeputyPauseModuleNonceAlreadyUsed, error) {
	out := new(IDeputyPauseModuleDeputyPauseModuleNonceAlreadyUsed)
	if err := iDeputyPauseModule.abi.UnpackIntoInterface(out, "DeputyPauseModule_NonceAlreadyUsed", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// IDeputyPauseModuleDeputyPauseModuleSuperchainNotPaused represents a DeputyPauseModule_SuperchainNotPaused error raised by the IDeputyPauseModule contract.
type IDeputyPauseModuleDeputyPauseModuleSuperchainNotPaused struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error DeputyPauseModule_SuperchainNotPaused()
func IDeputyPauseModuleDeputyPauseModuleSuperchainNotPausedErrorID() common.Hash {
	return common.HexToHash("0xeb7171cd4e9be8a5202b654e2380b8e47f98c79bcf2ffe1e800da080fc0f774a")
}

// UnpackDeputyPauseModuleSuperchainNotPausedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error DeputyPauseModule_SuperchainNotPaused()
func (iDeputyPauseModule *IDeputyPauseModule) UnpackDeputyPauseModuleSuperchainNotPausedError(raw []byte) (*IDeputyPauseModuleDeputyPauseModuleSuperchainNotPaused, error) {
	out := new(IDeputyPauseModuleDeputyPauseModuleSuperchainNotPaused)
	if err := iDeputyPauseModule.abi.UnpackIntoInterface(out, "DeputyPauseModule_SuperchainNotPaused", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// IDeputyPauseModuleDeputyPauseModuleUnauthorized represents a DeputyPauseModule_Unauthorized error raised by the IDeputyPauseModule contract.
type IDeputyPauseModuleDeputyPauseModuleUnauthorized struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error DeputyPauseModule_Unauthorized()
func IDeputyPauseModuleDeputyPauseModuleUnauthorizedErrorID() common.Hash {
	return common.HexToHash("0x8d279ab5be75cdefb2bdd26f93b2527a3f57b6188fbfd6b67905ace61bad0232")
}

// UnpackDeputyPauseModuleUnauthorizedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error DeputyPauseModule_Unauthorized()
func (iDeputyPauseModule *IDeputyPauseModule) UnpackDeputyPauseModuleUnauthorizedError(raw []byte) (*IDeputyPauseModuleDeputyPauseModuleUnauthorized, error) {
	out := new(IDeputyPauseModuleDeputyPauseModuleUnauthorized)
	if err := iDeputyPauseModule.abi.UnpackIntoInterface(out, "DeputyPauseModule_Unauthorized", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// IExpiringPauseMetaData contains all meta data concerning the IExpiringPause contract.
var IExpiringPauseMetaData = bind.MetaData{
	ABI: "[{\"inputs\":[{\"internalType\":\"address\",\"name\":\"identifier\",\"type\":\"address\"}],\"name\":\"SuperchainConfig_AlreadyPaused\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"identifier\",\"type\":\"address\"}],\"name\":\"SuperchainConfig_NotAlreadyPaused\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"SuperchainConfig_OnlyGuardian\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"identifier\",\"type\":\"address\"}],\"name\":\"expiration\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"identifier\",\"type\":\"address\"}],\"name\":\"extend\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"identifier\",\"type\":\"address\"}],\"name\":\"pause\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"identifier\",\"type\":\"address\"}],\"name\":\"unpause\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"}]",
	ID:  "073ad337b92bf65614d8c9523222a330a3",
}

// IExpiringPause is an auto generated Go binding around an Ethereum contract.
type IExpiringPause struct {
	abi abi.ABI
}

// GetABI returns the ABI associated with this contract binding.
func (c *IExpiringPause) GetABI() abi.ABI {
	return c.abi
}

// NewIExpiringPause creates a new instance of IExpiringPause.
func NewIExpiringPause() *IExpiringPause {
	parsed, err := IExpiringPauseMetaData.ParseABI()
	if err != nil {
		panic(errors.New("invalid ABI: " + err.Error()))
	}
	return &IExpiringPause{abi: *parsed}
}

// Instance creates a wrapper for a deployed contract instance at the given address.
// Use this to create the instance object passed to abigen v2 library functions Call, Transact, etc.
func (c *IExpiringPause) Instance(backend bind.ContractBackend, addr common.Address) *bind.BoundContract {
	return bind.NewBoundContract(addr, c.abi, backend, backend, backend)
}

// PackExpiration is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x04dbe3fe.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function expiration(address identifier) view returns(uint256)
func (iExpiringPause *IExpiringPause) PackExpiration(identifier common.Address) []byte {
	enc, err := iExpiringPause.abi.Pack("expiration", identifier)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackExpiration is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x04dbe3fe.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function expiration(address identifier) view returns(uint256)
func (iExpiringPause *IExpiringPause) TryPackExpiration(identifier common.Address) ([]byte, error) {
	return iExpiringPause.abi.Pack("expiration", identifier)
}

// UnpackExpiration is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x04dbe3fe.
//
// Solidity: function expiration(address identifier) view returns(uint256)
func (iExpiringPause *IExpiringPause) UnpackExpiration(data []byte) (*big.Int, error) {
	out, err := iExpiringPause.abi.Unpack("expiration", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackExtend is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x82005715.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function extend(address identifier) returns()
func (iExpiringPause *IExpiringPause) PackExtend(identifier common.Address) []byte {
	enc, err := iExpiringPause.abi.Pack("extend", identifier)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackExtend is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x82005715.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function extend(address identifier) returns()
func (iExpiringPause *IExpiringPause) TryPackExtend(identifier common.Address) ([]byte, error) {
	return iExpiringPause.abi.Pack("extend", identifier)
}

// PackPause is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x76a67a51.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function pause(address identifier) returns()
func (iExpiringPause *IExpiringPause) PackPause(identifier common.Address) []byte {
	enc, err := iExpiringPause.abi.Pack("pause", identifier)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPause is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x76a67a51.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function pause(address identifier) returns()
func (iExpiringPause *IExpiringPause) TryPackPause(identifier common.Address) ([]byte, error) {
	return iExpiringPause.abi.Pack("pause", identifier)
}

// PackUnpause is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x57b001f9.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function unpause(address identifier) returns()
func (iExpiringPause *IExpiringPause) PackUnpause(identifier common.Address) []byte {
	enc, err := iExpiringPause.abi.Pack("unpause", identifier)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackUnpause is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x57b001f9.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function unpause(address identifier) returns()
func (iExpiringPause *IExpiringPause) TryPackUnpause(identifier common.Address) ([]byte, error) {
	return iExpiringPause.abi.Pack("unpause", identifier)
}

// UnpackError attempts to decode the provided error data using user-defined
// error definitions.
func (iExpiringPause *IExpiringPause) UnpackError(raw []byte) (any, error) {
	if bytes.Equal(raw[:4], iExpiringPause.abi.Errors["SuperchainConfig_AlreadyPaused"].ID.Bytes()[:4]) {
		return iExpiringPause.UnpackSuperchainConfigAlreadyPausedError(raw[4:])
	}
	if bytes.Equal(raw[:4], iExpiringPause.abi.Errors["SuperchainConfig_NotAlreadyPaused"].ID.Bytes()[:4]) {
		return iExpiringPause.UnpackSuperchainConfigNotAlreadyPausedError(raw[4:])
	}
	if bytes.Equal(raw[:4], iExpiringPause.abi.Errors["SuperchainConfig_OnlyGuardian"].ID.Bytes()[:4]) {
		return iExpiringPause.UnpackSuperchainConfigOnlyGuardianError(raw[4:])
	}
	return nil, errors.New("Unknown error")
}

// IExpiringPauseSuperchainConfigAlreadyPaused represents a SuperchainConfig_AlreadyPaused error raised by the IExpiringPause contract.
type IExpiringPauseSuperchainConfigAlreadyPaused struct {
	Identifier common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error SuperchainConfig_AlreadyPaused(address identifier)
func IExpiringPauseSuperchainConfigAlreadyPausedErrorID() common.Hash {
	return common.HexToHash("0xb7d86894fa22be56dfc4b164548c21ec8c2dbf84537de2fbe2e3972d9f8c2fcb")
}

// UnpackSuperchainConfigAlreadyPausedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error SuperchainConfig_AlreadyPaused(address identifier)
func (iExpiringPause *IExpiringPause) UnpackSuperchainConfigAlreadyPausedError(raw []byte) (*IExpiringPauseSuperchainConfigAlreadyPaused, error) {
	out := new(IExpiringPauseSuperchainConfigAlreadyPaused)
	if err := iExpiringPause.abi.UnpackIntoInterface(out, "SuperchainConfig_AlreadyPaused", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// IExpiringPauseSuperchainConfigNotAlreadyPaused represents a SuperchainConfig_NotAlreadyPaused error raised by the IExpiringPause contract.
type IExpiringPauseSuperchainConfigNotAlreadyPaused struct {
	Identifier common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error SuperchainConfig_NotAlreadyPaused(address identifier)
func IExpiringPauseSuperchainConfigNotAlreadyPausedErrorID() common.Hash {
	return common.HexToHash("0x335b8695119b0bfe15d1cfad24a2be73e6f6ef21960cb445a18b3de18c455ea3")
}

// UnpackSuperchainConfigNotAlreadyPausedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error SuperchainConfig_NotAlreadyPaused(address identifier)
func (iExpiringPause *IExpiringPause) UnpackSuperchainConfigNotAlreadyPausedError(raw []byte) (*IExpiringPauseSuperchainConfigNotAlreadyPaused, error) {
	out := new(IExpiringPauseSuperchainConfigNotAlreadyPaused)
	if err := iExpiringPause.abi.UnpackIntoInterface(out, "SuperchainConfig_NotAlreadyPaused", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// IExpiringPauseSuperchainConfigOnlyGuardian represents a SuperchainConfig_OnlyGuardian error raised by the IExpiringPause contract.
type IExpiringPauseSuperchainConfigOnlyGuardian struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error SuperchainConfig_OnlyGuardian()
func IExpiringPauseSuperchainConfigOnlyGuardianErrorID() common.Hash {
	return common.HexToHash("0xafbe9bc6b2979fa38bafb62571c3b1240d3dd74f5ecc986610255862a6bf47e9")
}

// UnpackSuperchainConfigOnlyGuardianError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error SuperchainConfig_OnlyGuardian()
func (iExpiringPause *IExpiringPause) UnpackSuperchainConfigOnlyGuardianError(raw []byte) (*IExpiringPauseSuperchainConfigOnlyGuardian, error) {
	out := new(IExpiringPauseSuperchainConfigOnlyGuardian)
	if err := iExpiringPause.abi.UnpackIntoInterface(out, "SuperchainConfig_OnlyGuardian", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// IGasTokenConfigMetaData contains all meta data concerning the IGasTokenConfig contract.
var IGasTokenConfigMetaData = bind.MetaData{
	ABI: "[{\"inputs\":[],\"name\":\"isCustomGasToken\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"}]",
	ID:  "f7dc62c46d34486a449dcd78878d0d4742",
}

// IGasTokenConfig is an auto generated Go binding around an Ethereum contract.
type IGasTokenConfig struct {
	abi abi.ABI
}

// GetABI returns the ABI associated with this contract binding.
func (c *IGasTokenConfig) GetABI() abi.ABI {
	return c.abi
}

// NewIGasTokenConfig creates a new instance of IGasTokenConfig.
func NewIGasTokenConfig() *IGasTokenConfig {
	parsed, err := IGasTokenConfigMetaData.ParseABI()
	if err != nil {
		panic(errors.New("invalid ABI: " + err.Error()))
	}
	return &IGasTokenConfig{abi: *parsed}
}

// Instance creates a wrapper for a deployed contract instance at the given address.
// Use this to create the instance object passed to abigen v2 library functions Call, Transact, etc.
func (c *IGasTokenConfig) Instance(backend bind.ContractBackend, addr common.Address) *bind.BoundContract {
	return bind.NewBoundContract(addr, c.abi, backend, backend, backend)
}

// PackIsCustomGasToken is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x21326849.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function isCustomGasToken() view returns(bool)
func (iGasTokenConfig *IGasTokenConfig) PackIsCustomGasToken() []byte {
	enc, err := iGasTokenConfig.abi.Pack("isCustomGasToken")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackIsCustomGasToken is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x21326849.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function isCustomGasToken() view returns(bool)
func (iGasTokenConfig *IGasTokenConfig) TryPackIsCustomGasToken() ([]byte, error) {
	return iGasTokenConfig.abi.Pack("isCustomGasToken")
}

// UnpackIsCustomGasToken is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x21326849.
//
// Solidity: function isCustomGasToken() view returns(bool)
func (iGasTokenConfig *IGasTokenConfig) UnpackIsCustomGasToken(data []byte) (bool, error) {
	out, err := iGasTokenConfig.abi.Unpack("isCustomGasToken", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// ILockboxPortalMetaData contains all meta data concerning the ILockboxPortal contract.
var ILockboxPortalMetaData = bind.MetaData{
	ABI: "[{\"inputs\":[],\"name\":\"ETHLockbox_InsufficientBalance\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ETHLockbox_Paused\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ETHLockbox_Unauthorized\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"OptimismPortal_AlreadyFinalized\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"OptimismPortal_BadTarget\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"OptimismPortal_CallPaused\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"OptimismPortal_GasEstimation\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"OptimismPortal_ImproperDisputeGame\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"OptimismPortal_InvalidDisputeGame\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"OptimismPortal_InvalidMerkleProof\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"OptimismPortal_InvalidOutputRootProof\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"OptimismPortal_InvalidProofTimestamp\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"OptimismPortal_InvalidRootClaim\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"OptimismPortal_NoReentrancy\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"OptimismPortal_NotAllowedOnCGTMode\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"OptimismPortal_ProofNotOldEnough\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"OptimismPortal_Unproven\",\"type\":\"error\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"first\",\"type\":\"bytes32\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"second\",\"type\":\"bytes32\"}],\"name\":\"WithdrawalHeld\",\"type\":\"event\"},{\"inputs\":[],\"name\":\"bridgeHook\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"ethLockbox\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"}]",
	ID:  "f0473f88c955d834a316bdf6cac254cd78",
}

// ILockboxPortal is an auto generated Go binding around an Ethereum contract.
type ILockboxPortal struct {
	abi abi.ABI
}

// GetABI returns the ABI associated with this contract binding.
func (c *ILockboxPortal) GetABI() abi.ABI {
	return c.abi
}

// NewILockboxPortal creates a new instance of ILockboxPortal.
func NewILockboxPortal() *ILockboxPortal {
	parsed, err := ILockboxPortalMetaData.ParseABI()
	if err != nil {
		panic(errors.New("invalid ABI: " + err.Error()))
	}
	return &ILockboxPortal{abi: *parsed}
}

// Instance creates a wrapper for a deployed contract instance at the given address.
// Use this to create the instance object passed to abigen v2 library functions Call, Transact, etc.
func (c *ILockboxPortal) Instance(backend bind.ContractBackend, addr common.Address) *bind.BoundContract {
	return bind.NewBoundContract(addr, c.abi, backend, backend, backend)
}

// PackBridgeHook is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x0ac2d181.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function bridgeHook() view returns(address)
func (iLockboxPortal *ILockboxPortal) PackBridgeHook() []byte {
	enc, err := iLockboxPortal.abi.Pack("bridgeHook")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackBridgeHook is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x0ac2d181.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function bridgeHook() view returns(address)
func (iLockboxPortal *ILockboxPortal) TryPackBridgeHook() ([]byte, error) {
	return iLockboxPortal.abi.Pack("bridgeHook")
}

// UnpackBridgeHook is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x0ac2d181.
//
// Solidity: function bridgeHook() view returns(address)
func (iLockboxPortal *ILockboxPortal) UnpackBridgeHook(data []byte) (common.Address, error) {
	out, err := iLockboxPortal.abi.Unpack("bridgeHook", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackEthLockbox is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xb682c444.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function ethLockbox() view returns(address)
func (iLockboxPortal *ILockboxPortal) PackEthLockbox() []byte {
	enc, err := iLockboxPortal.abi.Pack("ethLockbox")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackEthLockbox is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xb682c444.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function ethLockbox() view returns(address)
func (iLockboxPortal *ILockboxPortal) TryPackEthLockbox() ([]byte, error) {
	return iLockboxPortal.abi.Pack("ethLockbox")
}

// UnpackEthLockbox is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xb682c444.
//
// Solidity: function ethLockbox() view returns(address)
func (iLockboxPortal *ILockboxPortal) UnpackEthLockbox(data []byte) (common.Address, error) {
	out, err := iLockboxPortal.abi.Unpack("ethLockbox", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// ILockboxPortalWithdrawalHeld represents a WithdrawalHeld event raised by the ILockboxPortal contract.
type ILockboxPortalWithdrawalHeld struct {
	First  [32]byte
	Second [32]byte
	Raw    *types.Log // Blockchain specific contextual infos
}

const ILockboxPortalWithdrawalHeldEventName = "WithdrawalHeld"

// ContractEventName returns the user-defined event name.
func (ILockboxPortalWithdrawalHeld) ContractEventName() string {
	return ILockboxPortalWithdrawalHeldEventName
}

// UnpackWithdrawalHeldEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event WithdrawalHeld(bytes32 indexed first, bytes32 indexed second)
func (iLockboxPortal *ILockboxPortal) UnpackWithdrawalHeldEvent(log *types.Log) (*ILockboxPortalWithdrawalHeld, error) {
	event := "WithdrawalHeld"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != iLockboxPortal.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(ILockboxPortalWithdrawalHeld)
	if len(log.Data) > 0 {
		if err := iLockboxPortal.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range iLockboxPortal.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// UnpackError attempts to decode the provided error data using user-defined
// error definitions.
func (iLockboxPortal *ILockboxPortal) UnpackError(raw []byte) (any, error) {
	if bytes.Equal(raw[:4], iLockboxPortal.abi.Errors["ETHLockbox_InsufficientBalance"].ID.Bytes()[:4]) {
		return iLockboxPortal.UnpackETHLockboxInsufficientBalanceError(raw[4:])
	}
	if bytes.Equal(raw[:4], iLockboxPortal.abi.Errors["ETHLockbox_Paused"].ID.Bytes()[:4]) {
		return iLockboxPortal.UnpackETHLockboxPausedError(raw[4:])
	}
	if bytes.Equal(raw[:4], iLockboxPortal.abi.Errors["ETHLockbox_Unauthorized"].ID.Bytes()[:4]) {
		return iLockboxPortal.UnpackETHLockboxUnauthorizedError(raw[4:])
	}
	if bytes.Equal(raw[:4], iLockboxPortal.abi.Errors["OptimismPortal_AlreadyFinalized"].ID.Bytes()[:4]) {
		return iLockboxPortal.UnpackOptimismPortalAlreadyFinalizedError(raw[4:])
	}
	if bytes.Equal(raw[:4], iLockboxPortal.abi.Errors["OptimismPortal_BadTarget"].ID.Bytes()[:4]) {
		return iLockboxPortal.UnpackOptimismPortalBadTargetError(raw[4:])
	}
	if bytes.Equal(raw[:4], iLockboxPortal.abi.Errors["OptimismPortal_CallPaused"].ID.Bytes()[:4]) {
		return iLockboxPortal.UnpackOptimismPortalCallPausedError(raw[4:])
	}
	if bytes.Equal(raw[:4], iLockboxPortal.abi.Errors["OptimismPortal_GasEstimation"].ID.Bytes()[:4]) {
		return iLockboxPortal.UnpackOptimismPortalGasEstimationError(raw[4:])
	}
	if bytes.Equal(raw[:4], iLockboxPortal.abi.Errors["OptimismPortal_ImproperDisputeGame"].ID.Bytes()[:4]) {
		return iLockboxPortal.UnpackOptimismPortalImproperDisputeGameError(raw[4:])
	}
	if bytes.Equal(raw[:4], iLockboxPortal.abi.Errors["OptimismPortal_InvalidDisputeGame"].ID.Bytes()[:4]) {
		return iLockboxPortal.UnpackOptimismPortalInvalidDisputeGameError(raw[4:])
	}
	if bytes.Equal(raw[:4], iLockboxPortal.abi.Errors["OptimismPortal_InvalidMerkleProof"].ID.Bytes()[:4]) {
		return iLockboxPortal.UnpackOptimismPortalInvalidMerkleProofError(raw[4:])
	}
	if bytes.Equal(raw[:4], iLockboxPortal.abi.Errors["OptimismPortal_InvalidOutputRootProof"].ID.Bytes()[:4]) {
		return iLockboxPortal.UnpackOptimismPortalInvalidOutputRootProofError(raw[4:])
	}
	if bytes.Equal(raw[:4], iLockboxPortal.abi.Errors["OptimismPortal_InvalidProofTimestamp"].ID.Bytes()[:4]) {
		return iLockboxPortal.UnpackOptimismPortalInvalidProofTimestampError(raw[4:])
	}
	if bytes.Equal(raw[:4], iLockboxPortal.abi.Errors["OptimismPortal_InvalidRootClaim"].ID.Bytes()[:4]) {
		return iLockboxPortal.UnpackOptimismPortalInvalidRootClaimError(raw[4:])
	}
	if bytes.Equal(raw[:4], iLockboxPortal.abi.Errors["OptimismPortal_NoReentrancy"].ID.Bytes()[:4]) {
		return iLockboxPortal.UnpackOptimismPortalNoReentrancyError(raw[4:])
	}
	if bytes.Equal(raw[:4], iLockboxPortal.abi.Errors["OptimismPortal_NotAllowedOnCGTMode"].ID.Bytes()[:4]) {
		return iLockboxPortal.UnpackOptimismPortalNotAllowedOnCGTModeError(raw[4:])
	}
	if bytes.Equal(raw[:4], iLockboxPortal.abi.Errors["OptimismPortal_ProofNotOldEnough"].ID.Bytes()[:4]) {
		return iLockboxPortal.UnpackOptimismPortalProofNotOldEnoughError(raw[4:])
	}
	if bytes.Equal(raw[:4], iLockboxPortal.abi.Errors["OptimismPortal_Unproven"].ID.Bytes()[:4]) {
		return iLockboxPortal.UnpackOptimismPortalUnprovenError(raw[4:])
	}
	return nil, errors.New("Unknown error")
}

// ILockboxPortalETHLockboxInsufficientBalance represents a ETHLockbox_InsufficientBalance error raised by the ILockboxPortal contract.
type ILockboxPortalETHLockboxInsufficientBalance struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ETHLockbox_InsufficientBalance()
func ILockboxPortalETHLockboxInsufficientBalanceErrorID() common.Hash {
	return common.HexToHash("0xe1ba92270e3739886fc73f8e999bb2fe7da544c6f21c61cd1cc1fd1c8228c37e")
}

// UnpackETHLockboxInsufficientBalanceError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ETHLockbox_InsufficientBalance()
func (iLockboxPortal *ILockboxPortal) UnpackETHLockboxInsufficientBalanceError(raw []byte) (*ILockboxPortalETHLockboxInsufficientBalance, error) {
	out := new(ILockboxPortalETHLockboxInsufficientBalance)
	if err := iLockboxPortal.abi.UnpackIntoInterface(out, "ETHLockbox_InsufficientBalance", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// ILockboxPortalETHLockboxPaused represents a ETHLockbox_Paused error raised by the ILockboxPortal contract.
type ILockboxPortalETHLockboxPaused struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ETHLockbox_Paused()
func ILockboxPortalETHLockboxPausedErrorID() common.Hash {
	return common.HexToHash("0x9e7299423780563efe0af062cae64ae1f10452ce1b501da49fa53b0cd8e0f47f")
}

// UnpackETHLockboxPausedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ETHLockbox_Paused()
func (iLockboxPortal *ILockboxPortal) UnpackETHLockboxPausedError(raw []byte) (*ILockboxPortalETHLockboxPaused, error) {
	out := new(ILockboxPortalETHLockboxPaused)
	if err := iLockboxPortal.abi.UnpackIntoInterface(out, "ETHLockbox_Paused", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// ILockboxPortalETHLockboxUnauthorized represents a ETHLockbox_Unauthorized error raised by the ILockboxPortal contract.
type ILockboxPortalETHLockboxUnauthorized struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ETHLockbox_Unauthorized()
func ILockboxPortalETHLockboxUnauthorizedErrorID() common.Hash {
	return common.HexToHash("0x665a1d1c5314a9b2a6899fb021f26d0d7f57cfbc2c1dd425718861a775a3977a")
}

// UnpackETHLockboxUnauthorizedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ETHLockbox_Unauthorized()
func (iLockboxPortal *ILockboxPortal) UnpackETHLockboxUnauthorizedError(raw []byte) (*ILockboxPortalETHLockboxUnauthorized, error) {
	out := new(ILockboxPortalETHLockboxUnauthorized)
	if err := iLockboxPortal.abi.UnpackIntoInterface(out, "ETHLockbox_Unauthorized", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// ILockboxPortalOptimismPortalAlreadyFinalized represents a OptimismPortal_AlreadyFinalized error raised by the ILockboxPortal contract.
type ILockboxPortalOptimismPortalAlreadyFinalized struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error OptimismPortal_AlreadyFinalized()
func ILockboxPortalOptimismPortalAlreadyFinalizedErrorID() common.Hash {
	return common.HexToHash("0x730a1074a9bb79dfbd475058a425676a9f7d9d7fcc58f0394a03d992edfa1e3f")
}

// UnpackOptimismPortalAlreadyFinalizedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error OptimismPortal_AlreadyFinalized()
func (iLockboxPortal *ILockboxPortal) UnpackOptimismPortalAlreadyFinalizedError(raw []byte) (*ILockboxPortalOptimismPortalAlreadyFinalized, error) {
	out := new(ILockboxPortalOptimismPortalAlreadyFinalized)
	if err := iLockboxPortal.abi.UnpackIntoInterface(out, "OptimismPortal_AlreadyFinalized", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// ILockboxPortalOptimismPortalBadTarget represents a OptimismPortal_BadTarget error raised by the ILockboxPortal contract.
type ILockboxPortalOptimismPortalBadTarget struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error OptimismPortal_BadTarget()
func ILockboxPortalOptimismPortalBadTargetErrorID() common.Hash {
	return common.HexToHash("0xc5defbadfc82123c06d9be3cab0d0e172a0f34091e235e2f1e309fea84b84c6a")
}

// UnpackOptimismPortalBadTargetError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error OptimismPortal_BadTarget()
func (iLockboxPortal *ILockboxPortal) UnpackOptimismPortalBadTargetError(raw []byte) (*ILockboxPortalOptimismPortalBadTarget, error) {
	out := new(ILockboxPortalOptimismPortalBadTarget)
	if err := iLockboxPortal.abi.UnpackIntoInterface(out, "OptimismPortal_BadTarget", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// ILockboxPortalOptimismPortalCallPaused represents a OptimismPortal_CallPaused error raised by the ILockboxPortal contract.
type ILockboxPortalOptimismPortalCallPaused struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error OptimismPortal_CallPaused()
func ILockboxPortalOptimismPortalCallPausedErrorID() common.Hash {
	return common.HexToHash("0xb9c3c2ef1a8ae62b5f397b7b328607fcb745b2d598f7e56296b79be542375399")
}

// UnpackOptimismPortalCallPausedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error OptimismPortal_CallPaused()
func (iLockboxPortal *ILockboxPortal) UnpackOptimismPortalCallPausedError(raw []byte) (*ILockboxPortalOptimismPortalCallPaused, error) {
	out := new(ILockboxPortalOptimismPortalCallPaused)
	if err := iLockboxPortal.abi.UnpackIntoInterface(out, "OptimismPortal_CallPaused", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// ILockboxPortalOptimismPortalGasEstimation represents a OptimismPortal_GasEstimation error raised by the ILockboxPortal contract.
type ILockboxPortalOptimismPortalGasEstimation struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error OptimismPortal_GasEstimation()
func ILockboxPortalOptimismPortalGasEstimationErrorID() common.Hash {
	return common.HexToHash("0xab58103661f51038625302cb475e68f8a2323b148fbf16b4c3cfc471c438b82d")
}

// UnpackOptimismPortalGasEstimationError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error OptimismPortal_GasEstimation()
func (iLockboxPortal *ILockboxPortal) UnpackOptimismPortalGasEstimationError(raw []byte) (*ILockboxPortalOptimismPortalGasEstimation, error) {
	out := new(ILockboxPortalOptimismPortalGasEstimation)
	if err := iLockboxPortal.abi.UnpackIntoInterface(out, "OptimismPortal_GasEstimation", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// ILockboxPortalOptimismPortalImproperDisputeGame represents a OptimismPortal_ImproperDisputeGame error raised by the ILockboxPortal contract.
type ILockboxPortalOptimismPortalImproperDisputeGame struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error OptimismPortal_ImproperDisputeGame()
func ILockboxPortalOptimismPortalImproperDisputeGameErrorID() common.Hash {
	return common.HexToHash("0xf395240ed477d22fe64b42522f66df6f7380c0b472663779e22dc1a3ea8018e4")
}

// UnpackOptimismPortalImproperDisputeGameError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error OptimismPortal_ImproperDisputeGame()
func (iLockboxPortal *ILockboxPortal) UnpackOptimismPortalImproperDisputeGameError(raw []byte) (*ILockboxPortalOptimismPortalImproperDisputeGame, error) {
	out := new(ILockboxPortalOptimismPortalImproperDisputeGame)
	if err := iLockboxPortal.abi.UnpackIntoInterface(out, "OptimismPortal_ImproperDisputeGame", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// ILockboxPortalOptimismPortalInvalidDisputeGame represents a OptimismPortal_InvalidDisputeGame error raised by the ILockboxPortal contract.
type ILockboxPortalOptimismPortalInvalidDisputeGame struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error OptimismPortal_InvalidDisputeGame()
func ILockboxPortalOptimismPortalInvalidDisputeGameErrorID() common.Hash {
	return common.HexToHash("0xe29927ed709dfe3791e070296e9cf0ddd4ea4e107c19a12b81f7f78dc02de307")
}

// UnpackOptimismPortalInvalidDisputeGameError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error OptimismPortal_InvalidDisputeGame()
func (iLockboxPortal *ILockboxPortal) UnpackOptimismPortalInvalidDisputeGameError(raw []byte) (*ILockboxPortalOptimismPortalInvalidDisputeGame, error) {
	out := new(ILockboxPortalOptimismPortalInvalidDisputeGame)
	if err := iLockboxPortal.abi.UnpackIntoInterface(out, "OptimismPortal_InvalidDisputeGame", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// ILockboxPortalOptimismPortalInvalidMerkleProof represents a OptimismPortal_InvalidMerkleProof error raised by the ILockboxPortal contract.
type ILockboxPortalOptimismPortalInvalidMerkleProof struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error OptimismPortal_InvalidMerkleProof()
func ILockboxPortalOptimismPortalInvalidMerkleProofErrorID() common.Hash {
	return common.HexToHash("0x2e57ef3a3ec7735847f06e2835bbd4da209a337abae5ca10ac5865078cd42af3")
}

// UnpackOptimismPortalInvalidMerkleProofError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error OptimismPortal_InvalidMerkleProof()
func (iLockboxPortal *ILockboxPortal) UnpackOptimismPortalInvalidMerkleProofError(raw []byte) (*ILockboxPortalOptimismPortalInvalidMerkleProof, error) {
	out := new(ILockboxPortalOptimismPortalInvalidMerkleProof)
	if err := iLockboxPortal.abi.UnpackIntoInterface(out, "OptimismPortal_InvalidMerkleProof", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// ILockboxPortalOptimismPortalInvalidOutputRootProof represents a OptimismPortal_InvalidOutputRootProof error raised by the ILockboxPortal contract.
type ILockboxPortalOptimismPortalInvalidOutputRootProof struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error OptimismPortal_InvalidOutputRootProof()
func ILockboxPortalOptimismPortalInvalidOutputRootProofErrorID() common.Hash {
	return common.HexToHash("0x426149af805023d6931f6bb96a8f179b5c81a68d63f163b9df6d0a8b94b6cfe1")
}

// UnpackOptimismPortalInvalidOutputRootProofError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error OptimismPortal_InvalidOutputRootProof()
func (iLockboxPortal *ILockboxPortal) UnpackOptimismPortalInvalidOutputRootProofError(raw []byte) (*ILockboxPortalOptimismPortalInvalidOutputRootProof, error) {
	out := new(ILockboxPortalOptimismPortalInvalidOutputRootProof)
	if err := iLockboxPortal.abi.UnpackIntoInterface(out, "OptimismPortal_InvalidOutputRootProof", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// ILockboxPortalOptimismPortalInvalidProofTimestamp represents a OptimismPortal_InvalidProofTimestamp error raised by the ILockboxPortal contract.
type ILockboxPortalOptimismPortalInvalidProofTimestamp struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error OptimismPortal_InvalidProofTimestamp()
func ILockboxPortalOptimismPortalInvalidProofTimestampErrorID() common.Hash {
	return common.HexToHash("0xb4caa4e5aecdd558fec8bc0ede27c24782a6c622bfaa90dacb73bc51642f34c5")
}

// UnpackOptimismPortalInvalidProofTimestampError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error OptimismPortal_InvalidProofTimestamp()
func (iLockboxPortal *ILockboxPortal) UnpackOptimismPortalInvalidProofTimestampError(raw []byte) (*ILockboxPortalOptimismPortalInvalidProofTimestamp, error) {
	out := new(ILockboxPortalOptimismPortalInvalidProofTimestamp)
	if err := iLockboxPortal.abi.UnpackIntoInterface(out, "OptimismPortal_InvalidProofTimestamp", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// ILockboxPortalOptimismPortalInvalidRootClaim represents a OptimismPortal_InvalidRootClaim error raised by the ILockboxPortal contract.
type ILockboxPortalOptimismPortalInvalidRootClaim struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error OptimismPortal_InvalidRootClaim()
func ILockboxPortalOptimismPortalInvalidRootClaimErrorID() common.Hash {
	return common.HexToHash("0x332a57f8fc402a456ebf5639b2a0c04b7137b624adcc5844248bca5441492ed2")
}

// UnpackOptimismPortalInvalidRootClaimError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error OptimismPortal_InvalidRootClaim()
func (iLockboxPortal *ILockboxPortal) UnpackOptimismPortalInvalidRootClaimError(raw []byte) (*ILockboxPortalOptimismPortalInvalidRootClaim, error) {
	out := new(ILockboxPortalOptimismPortalInvalidRootClaim)
	if err := iLockboxPortal.abi.UnpackIntoInterface(out, "OptimismPortal_InvalidRootClaim", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// ILockboxPortalOptimismPortalNoReentrancy represents a OptimismPortal_NoReentrancy error raised by the ILockboxPortal contract.
type ILockboxPortalOptimismPortalNoReentrancy struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error OptimismPortal_NoReentrancy()
func ILockboxPortalOptimismPortalNoReentrancyErrorID() common.Hash {
	return common.HexToHash("0xdfeaaeb899ef9901a10a6c78c72e6bfc948041ec48fc68708fdc2b864925f591")
}

// UnpackOptimismPortalNoReentrancyError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error OptimismPortal_NoReentrancy()
func (iLockboxPortal *ILockboxPortal) UnpackOptimismPortalNoReentrancyError(raw []byte) (*ILockboxPortalOptimismPortalNoReentrancy, error) {
	out := new(ILockboxPortalOptimismPortalNoReentrancy)
	if err := iLockboxPortal.abi.UnpackIntoInterface(out, "OptimismPortal_NoReentrancy", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// ILockboxPortalOptimismPortalNotAllowedOnCGTMode represents a OptimismPortal_NotAllowedOnCGTMode error raised by the ILockboxPortal contract.
type ILockboxPortalOptimismPortalNotAllowedOnCGTMode struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error OptimismPortal_NotAllowedOnCGTMode()
func ILockboxPortalOptimismPortalNotAllowedOnCGTModeErrorID() common.Hash {
	return common.HexToHash("0xbd58e0a28fbb6f688bb1bca599889eb1adbb505b5b7e0e887e8708e60245cdb8")
}

// UnpackOptimismPortalNotAllowedOnCGTModeError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error OptimismPortal_NotAllowedOnCGTMode()
func (iLockboxPortal *ILockboxPortal) UnpackOptimismPortalNotAllowedOnCGTModeError(raw []byte) (*ILockboxPortalOptimismPortalNotAllowedOnCGTMode, error) {
	out := new(ILockboxPortalOptimismPortalNotAllowedOnCGTMode)
	if err := iLockboxPortal.abi.UnpackIntoInterface(out, "OptimismPortal_NotAllowedOnCGTMode", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// ILockboxPortalOptimismPortalProofNotOldEnough represents a OptimismPortal_ProofNotOldEnough error raised by the ILockboxPortal contract.
type ILockboxPortalOptimismPortalProofNotOldEnough struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error OptimismPortal_ProofNotOldEnough()
func ILockboxPortalOptimismPortalProofNotOldEnoughErrorID() common.Hash {
	return common.HexToHash("0xd9bc01be8ff2adf05643a6bad8780feef42d4969bceb92e68bb3dad24fcf304e")
}

// UnpackOptimismPortalProofNotOldEnoughError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error OptimismPortal_ProofNotOldEnough()
func (iLockboxPortal *ILockboxPortal) UnpackOptimismPortalProofNotOldEnoughError(raw []byte) (*ILockboxPortalOptimismPortalProofNotOldEnough, error) {
	out := new(ILockboxPortalOptimismPortalProofNotOldEnough)
	if err := iLockboxPortal.abi.UnpackIntoInterface(out, "OptimismPortal_ProofNotOldEnough", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// ILockboxPortalOptimismPortalUnproven represents a OptimismPortal_Unproven error raised by the ILockboxPortal contract.
type ILockboxPortalOptimismPortalUnproven struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error OptimismPortal_Unproven()
func ILockboxPortalOptimismPortalUnprovenErrorID() common.Hash {
	return common.HexToHash("0xcca6afdacc11528a039e49552380a48b500084f2af2330e59bdf4365ad918b70")
}

// UnpackOptimismPortalUnprovenError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error OptimismPortal_Unproven()
func (iLockboxPortal *ILockboxPortal) UnpackOptimismPortalUnprovenError(raw []byte) (*ILockboxPortalOptimismPortalUnproven, error) {
	out := new(ILockboxPortalOptimismPortalUnproven)
	if err := iLockboxPortal.abi.UnpackIntoInterface(out, "OptimismPortal_Unproven", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// IMessengerMetaData contains all meta data concerning the IMessenger contract.
var IMessengerMetaData = bind.MetaData{
	ABI: "[{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"messageHash\",\"type\":\"bytes32\"}],\"name\":\"FailedRelayedMessage\",\"type\":\"event\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"messageHash\",\"type\":\"bytes32\"}],\"name\":\"successfulMessages\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"}]",
	ID:  "108f4084b50acd67eb384ead7736cdf51c",
}

// IMessenger is an auto generated Go binding around an Ethereum contract.
type IMessenger struct {
	abi abi.ABI
}

// GetABI returns the ABI associated with this contract binding.
func (c *IMessenger) GetABI() abi.ABI {
	return c.abi
}

// NewIMessenger creates a new instance of IMessenger.
func NewIMessenger() *IMessenger {
	parsed, err := IMessengerMetaData.ParseABI()
	if err != nil {
		panic(errors.New("invalid ABI: " + err.Error()))
	}
	return &IMessenger{abi: *parsed}
}

// Instance creates a wrapper for a deployed contract instance at the given address.
// Use this to create the instance object passed to abigen v2 library functions Call, Transact, etc.
func (c *IMessenger) Instance(backend bind.ContractBackend, addr common.Address) *bind.BoundContract {
	return bind.NewBoundContract(addr, c.abi, backend, backend, backend)
}

// PackSuccessfulMessages is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xb1b1b209.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function successfulMessages(bytes32 messageHash) view returns(bool)
func (iMessenger *IMessenger) PackSuccessfulMessages(messageHash [32]byte) []byte {
	enc, err := iMessenger.abi.Pack("successfulMessages", messageHash)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSuccessfulMessages is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xb1b1b209.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function successfulMessages(bytes32 messageHash) view returns(bool)
func (iMessenger *IMessenger) TryPackSuccessfulMessages(messageHash [32]byte) ([]byte, error) {
	return iMessenger.abi.Pack("successfulMessages", messageHash)
}

// UnpackSuccessfulMessages is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xb1b1b209.
//
// Solidity: function successfulMessages(bytes32 messageHash) view returns(bool)
func (iMessenger *IMessenger) UnpackSuccessfulMessages(data []byte) (bool, error) {
	out, err := iMessenger.abi.Unpack("successfulMessages", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// IMessengerFailedRelayedMessage represents a FailedRelayedMessage event raised by the IMessenger contract.
type IMessengerFailedRelayedMessage struct {
	MessageHash [32]byte
	Raw         *types.Log // Blockchain specific contextual infos
}

const IMessengerFailedRelayedMessageEventName = "FailedRelayedMessage"

// ContractEventName returns the user-defined event name.
func (IMessengerFailedRelayedMessage) ContractEventName() string {
	return IMessengerFailedRelayedMessageEventName
}

// UnpackFailedRelayedMessageEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event FailedRelayedMessage(bytes32 indexed messageHash)
func (iMessenger *IMessenger) UnpackFailedRelayedMessageEvent(log *types.Log) (*IMessengerFailedRelayedMessage, error) {
	event := "FailedRelayedMessage"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != iMessenger.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(IMessengerFailedRelayedMessage)
	if len(log.Data) > 0 {
		if err := iMessenger.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range iMessenger.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// ISafeMetaData contains all meta data concerning the ISafe contract.
var ISafeMetaData = bind.MetaData{
	ABI: "[{\"inputs\":[{\"internalType\":\"address\",\"name\":\"start\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"pageSize\",\"type\":\"uint256\"}],\"name\":\"getModulesPaginated\",\"outputs\":[{\"internalType\":\"address[]\",\"name\":\"modules\",\"type\":\"address[]\"},{\"internalType\":\"address\",\"name\":\"next\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"}]",
	ID:  "1beb79c2b3d7468c57c744179bce9102da",
}

// ISafe is an auto generated Go binding around an Ethereum contract.
type ISafe struct {
	abi abi.ABI
}

// GetABI returns the ABI associated with this contract binding.
func (c *ISafe) GetABI() abi.ABI {
	return c.abi
}

// NewISafe creates a new instance of ISafe.
func NewISafe() *ISafe {
	parsed, err := ISafeMetaData.ParseABI()
	if err != nil {
		panic(errors.New("invalid ABI: " + err.Error()))
	}
	return &ISafe{abi: *parsed}
}

// Instance creates a wrapper for a deployed contract instance at the given address.
// Use this to create the instance object passed to abigen v2 library functions Call, Transact, etc.
func (c *ISafe) Instance(backend bind.ContractBackend, addr common.Address) *bind.BoundContract {
	return bind.NewBoundContract(addr, c.abi, backend, backend, backend)
}

// PackGetModulesPaginated is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xcc2f8452.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getModulesPaginated(address start, uint256 pageSize) view returns(address[] modules, address next)
func (iSafe *ISafe) PackGetModulesPaginated(start common.Address, pageSize *big.Int) []byte {
	enc, err := iSafe.abi.Pack("getModulesPaginated", start, pageSize)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetModulesPaginated is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xcc2f8452.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getModulesPaginated(address start, uint256 pageSize) view returns(address[] modules, address next)
func (iSafe *ISafe) TryPackGetModulesPaginated(start common.Address, pageSize *big.Int) ([]byte, error) {
	return iSafe.abi.Pack("getModulesPaginated", start, pageSize)
}

// GetModulesPaginatedOutput serves as a container for the return parameters of contract
// method GetModulesPaginated.
type GetModulesPaginatedOutput struct {
	Modules []common.Address
	Next    common.Address
}

// UnpackGetModulesPaginated is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xcc2f8452.
//
// Solidity: function getModulesPaginated(address start, uint256 pageSize) view returns(address[] modules, address next)
func (iSafe *ISafe) UnpackGetModulesPaginated(data []byte) (GetModulesPaginatedOutput, error) {
	out, err := iSafe.abi.Unpack("getModulesPaginated", data)
	outstruct := new(GetModulesPaginatedOutput)
	if err != nil {
		return *outstruct, err
	}
	outstruct.Modules = *abi.ConvertType(out[0], new([]common.Address)).(*[]common.Address)
	outstruct.Next = *abi.ConvertType(out[1], new(common.Address)).(*common.Address)
	return *outstruct, nil
}

// IUnchainedRelayMetaData contains all meta data concerning the IUnchainedRelay contract.
var IUnchainedRelayMetaData = bind.MetaData{
	ABI: "[{\"inputs\":[],\"name\":\"disputeGameFactory\",\"outputs\":[{\"internalType\":\"contractIDisputeGameFactory\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"genesisHash\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"nextEpoch\",\"outputs\":[{\"internalType\":\"uint64\",\"name\":\"\",\"type\":\"uint64\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"portal\",\"outputs\":[{\"internalType\":\"contractIOptimismPortal\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"l2BlockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"root\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"claimId\",\"type\":\"bytes32\"},{\"internalType\":\"bytes[]\",\"name\":\"signatures\",\"type\":\"bytes[]\"}],\"internalType\":\"structIUnchainedRelay.CertifiedRoot[]\",\"name\":\"roots\",\"type\":\"tuple[]\"}],\"name\":\"relayRoots\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"structHash\",\"type\":\"bytes32\"},{\"internalType\":\"bytes[]\",\"name\":\"signatures\",\"type\":\"bytes[]\"}],\"name\":\"verifyCertificate\",\"outputs\":[],\"stateMutability\":\"view\",\"type\":\"function\"}]",
	ID:  "c3c12c6e4c9229e5ae20af28f00c6b14ed",
}

// IUnchainedRelay is an auto generated Go binding around an Ethereum contract.
type IUnchainedRelay struct {
	abi abi.ABI
}

// GetABI returns the ABI associated with this contract binding.
func (c *IUnchainedRelay) GetABI() abi.ABI {
	return c.abi
}

// NewIUnchainedRelay creates a new instance of IUnchainedRelay.
func NewIUnchainedRelay() *IUnchainedRelay {
	parsed, err := IUnchainedRelayMetaData.ParseABI()
	if err != nil {
		panic(errors.New("invalid ABI: " + err.Error()))
	}
	return &IUnchainedRelay{abi: *parsed}
}

// Instance creates a wrapper for a deployed contract instance at the given address.
// Use this to create the instance object passed to abigen v2 library functions Call, Transact, etc.
func (c *IUnchainedRelay) Instance(backend bind.ContractBackend, addr common.Address) *bind.BoundContract {
	return bind.NewBoundContract(addr, c.abi, backend, backend, backend)
}

// PackDisputeGameFactory is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf2b4e617.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function disputeGameFactory() view returns(address)
func (iUnchainedRelay *IUnchainedRelay) PackDisputeGameFactory() []byte {
	enc, err := iUnchainedRelay.abi.Pack("disputeGameFactory")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDisputeGameFactory is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf2b4e617.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function disputeGameFactory() view returns(address)
func (iUnchainedRelay *IUnchainedRelay) TryPackDisputeGameFactory() ([]byte, error) {
	return iUnchainedRelay.abi.Pack("disputeGameFactory")
}

// UnpackDisputeGameFactory is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xf2b4e617.
//
// Solidity: function disputeGameFactory() view returns(address)
func (iUnchainedRelay *IUnchainedRelay) UnpackDisputeGameFactory(data []byte) (common.Address, error) {
	out, err := iUnchainedRelay.abi.Unpack("disputeGameFactory", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackGenesisHash is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x94391a6d.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function genesisHash() view returns(bytes32)
func (iUnchainedRelay *IUnchainedRelay) PackGenesisHash() []byte {
	enc, err := iUnchainedRelay.abi.Pack("genesisHash")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGenesisHash is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x94391a6d.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function genesisHash() view returns(bytes32)
func (iUnchainedRelay *IUnchainedRelay) TryPackGenesisHash() ([]byte, error) {
	return iUnchainedRelay.abi.Pack("genesisHash")
}

// UnpackGenesisHash is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x94391a6d.
//
// Solidity: function genesisHash() view returns(bytes32)
func (iUnchainedRelay *IUnchainedRelay) UnpackGenesisHash(data []byte) ([32]byte, error) {
	out, err := iUnchainedRelay.abi.Unpack("genesisHash", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackNextEpoch is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xaea0e78b.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function nextEpoch() view returns(uint64)
func (iUnchainedRelay *IUnchainedRelay) PackNextEpoch() []byte {
	enc, err := iUnchainedRelay.abi.Pack("nextEpoch")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackNextEpoch is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xaea0e78b.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function nextEpoch() view returns(uint64)
func (iUnchainedRelay *IUnchainedRelay) TryPackNextEpoch() ([]byte, error) {
	return iUnchainedRelay.abi.Pack("nextEpoch")
}

// UnpackNextEpoch is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xaea0e78b.
//
// Solidity: function nextEpoch() view returns(uint64)
func (iUnchainedRelay *IUnchainedRelay) UnpackNextEpoch(data []byte) (uint64, error) {
	out, err := iUnchainedRelay.abi.Unpack("nextEpoch", data)
	if err != nil {
		return *new(uint64), err
	}
	out0 := *abi.ConvertType(out[0], new(uint64)).(*uint64)
	return out0, nil
}

// PackPortal is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x6425666b.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function portal() view returns(address)
func (iUnchainedRelay *IUnchainedRelay) PackPortal() []byte {
	enc, err := iUnchainedRelay.abi.Pack("portal")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPortal is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x6425666b.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function portal() view returns(address)
func (iUnchainedRelay *IUnchainedRelay) TryPackPortal() ([]byte, error) {
	return iUnchainedRelay.abi.Pack("portal")
}

// UnpackPortal is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x6425666b.
//
// Solidity: function portal() view returns(address)
func (iUnchainedRelay *IUnchainedRelay) UnpackPortal(data []byte) (common.Address, error) {
	out, err := iUnchainedRelay.abi.Unpack("portal", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackRelayRoots is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x3acb4b7c.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function relayRoots((uint64,uint64,bytes32,bytes32,bytes[])[] roots) returns()
func (iUnchainedRelay *IUnchainedRelay) PackRelayRoots(roots []IUnchainedRelayCertifiedRoot) []byte {
	enc, err := iUnchainedRelay.abi.Pack("relayRoots", roots)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRelayRoots is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x3acb4b7c.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function relayRoots((uint64,uint64,bytes32,bytes32,bytes[])[] roots) returns()
func (iUnchainedRelay *IUnchainedRelay) TryPackRelayRoots(roots []IUnchainedRelayCertifiedRoot) ([]byte, error) {
	return iUnchainedRelay.abi.Pack("relayRoots", roots)
}

// PackVerifyCertificate is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7678af62.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function verifyCertificate(bytes32 structHash, bytes[] signatures) view returns()
func (iUnchainedRelay *IUnchainedRelay) PackVerifyCertificate(structHash [32]byte, signatures [][]byte) []byte {
	enc, err := iUnchainedRelay.abi.Pack("verifyCertificate", structHash, signatures)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackVerifyCertificate is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7678af62.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function verifyCertificate(bytes32 structHash, bytes[] signatures) view returns()
func (iUnchainedRelay *IUnchainedRelay) TryPackVerifyCertificate(structHash [32]byte, signatures [][]byte) ([]byte, error) {
	return iUnchainedRelay.abi.Pack("verifyCertificate", structHash, signatures)
}

// PauseProbeMetaData contains all meta data concerning the PauseProbe contract.
var PauseProbeMetaData = bind.MetaData{
	ABI: "[{\"inputs\":[{\"internalType\":\"contractIOptimismPortal\",\"name\":\"portal\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"target\",\"type\":\"address\"},{\"internalType\":\"bytes\",\"name\":\"data\",\"type\":\"bytes\"}],\"stateMutability\":\"nonpayable\",\"type\":\"constructor\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"target\",\"type\":\"address\"}],\"name\":\"AddressEmptyCode\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"FailedCall\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"balance\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"needed\",\"type\":\"uint256\"}],\"name\":\"InsufficientBalance\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"PortalNotPaused\",\"type\":\"error\"}]",
	ID:  "3990fc2ec511b380fea8f8e3bf89184677",
	Bin: "0x608080604052346101405761021f803803809161001c828561016b565b833981016060828203126101405781516001600160a01b03811690819003610140576020830151926001600160a01b0384168403610140576040810151906001600160401b038211610140570182601f82011215610140578051926001600160401b038411610157576040519061009d601f8601601f19166020018361016b565b84825260208584010111610140576004945f6020868197826100c797018387015e8401015261018e565b50604051635c975abb60e01b815292839182905afa90811561014c575f9161010d575b50156100fe576040516003908161021c8239f35b63b15fa7d760e01b5f5260045ffd5b90506020813d602011610144575b816101286020938361016b565b8101031261014057518015158103610140575f6100ea565b5f80fd5b3d915061011b565b6040513d5f823e3d90fd5b634e487b7160e01b5f52604160045260245ffd5b601f909101601f19168101906001600160401b0382119082101761015757604052565b905f809160208151910182855af18080610208575b156101c35750506040513d81523d5f602083013e60203d82010160405290565b156101e857639996b31560e01b5f9081526001600160a01b0391909116600452602490fd5b3d156101f9576040513d5f823e3d90fd5b63d6bda27560e01b5f5260045ffd5b503d1515806101a35750813b15156101a356fe5f80fd",
}

// PauseProbe is an auto generated Go binding around an Ethereum contract.
type PauseProbe struct {
	abi abi.ABI
}

// GetABI returns the ABI associated with this contract binding.
func (c *PauseProbe) GetABI() abi.ABI {
	return c.abi
}

// NewPauseProbe creates a new instance of PauseProbe.
func NewPauseProbe() *PauseProbe {
	parsed, err := PauseProbeMetaData.ParseABI()
	if err != nil {
		panic(errors.New("invalid ABI: " + err.Error()))
	}
	return &PauseProbe{abi: *parsed}
}

// Instance creates a wrapper for a deployed contract instance at the given address.
// Use this to create the instance object passed to abigen v2 library functions Call, Transact, etc.
func (c *PauseProbe) Instance(backend bind.ContractBackend, addr common.Address) *bind.BoundContract {
	return bind.NewBoundContract(addr, c.abi, backend, backend, backend)
}

// PackConstructor is the Go binding used to pack the parameters required for
// contract deployment.
//
// Solidity: constructor(address portal, address target, bytes data) returns()
func (pauseProbe *PauseProbe) PackConstructor(portal common.Address, target common.Address, data []byte) []byte {
	enc, err := pauseProbe.abi.Pack("", portal, target, data)
	if err != nil {
		panic(err)
	}
	return enc
}

// UnpackError attempts to decode the provided error data using user-defined
// error definitions.
func (pauseProbe *PauseProbe) UnpackError(raw []byte) (any, error) {
	if bytes.Equal(raw[:4], pauseProbe.abi.Errors["AddressEmptyCode"].ID.Bytes()[:4]) {
		return pauseProbe.UnpackAddressEmptyCodeError(raw[4:])
	}
	if bytes.Equal(raw[:4], pauseProbe.abi.Errors["FailedCall"].ID.Bytes()[:4]) {
		return pauseProbe.UnpackFailedCallError(raw[4:])
	}
	if bytes.Equal(raw[:4], pauseProbe.abi.Errors["InsufficientBalance"].ID.Bytes()[:4]) {
		return pauseProbe.UnpackInsufficientBalanceError(raw[4:])
	}
	if bytes.Equal(raw[:4], pauseProbe.abi.Errors["PortalNotPaused"].ID.Bytes()[:4]) {
		return pauseProbe.UnpackPortalNotPausedError(raw[4:])
	}
	return nil, errors.New("Unknown error")
}

// PauseProbeAddressEmptyCode represents a AddressEmptyCode error raised by the PauseProbe contract.
type PauseProbeAddressEmptyCode struct {
	Target common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error AddressEmptyCode(address target)
func PauseProbeAddressEmptyCodeErrorID() common.Hash {
	return common.HexToHash("0x9996b315c842ff135b8fc4a08ad5df1c344efbc03d2687aecc0678050d2aac89")
}

// UnpackAddressEmptyCodeError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error AddressEmptyCode(address target)
func (pauseProbe *PauseProbe) UnpackAddressEmptyCodeError(raw []byte) (*PauseProbeAddressEmptyCode, error) {
	out := new(PauseProbeAddressEmptyCode)
	if err := pauseProbe.abi.UnpackIntoInterface(out, "AddressEmptyCode", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// PauseProbeFailedCall represents a FailedCall error raised by the PauseProbe contract.
type PauseProbeFailedCall struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error FailedCall()
func PauseProbeFailedCallErrorID() common.Hash {
	return common.HexToHash("0xd6bda27508c0fb6d8a39b4b122878dab26f731a7d4e4abe711dd3731899052a4")
}

// UnpackFailedCallError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error FailedCall()
func (pauseProbe *PauseProbe) UnpackFailedCallError(raw []byte) (*PauseProbeFailedCall, error) {
	out := new(PauseProbeFailedCall)
	if err := pauseProbe.abi.UnpackIntoInterface(out, "FailedCall", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// PauseProbeInsufficientBalance represents a InsufficientBalance error raised by the PauseProbe contract.
type PauseProbeInsufficientBalance struct {
	Balance *big.Int
	Needed  *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error InsufficientBalance(uint256 balance, uint256 needed)
func PauseProbeInsufficientBalanceErrorID() common.Hash {
	return common.HexToHash("0xcf4791818fba6e019216eb4864093b4947f674afada5d305e57d598b641dad1d")
}

// UnpackInsufficientBalanceError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error InsufficientBalance(uint256 balance, uint256 needed)
func (pauseProbe *PauseProbe) UnpackInsufficientBalanceError(raw []byte) (*PauseProbeInsufficientBalance, error) {
	out := new(PauseProbeInsufficientBalance)
	if err := pauseProbe.abi.UnpackIntoInterface(out, "InsufficientBalance", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// PauseProbePortalNotPaused represents a PortalNotPaused error raised by the PauseProbe contract.
type PauseProbePortalNotPaused struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error PortalNotPaused()
func PauseProbePortalNotPausedErrorID() common.Hash {
	return common.HexToHash("0xb15fa7d760f422339e7f09891e471cb88bcc3b1c859836e5bbef4a5d99cafb74")
}

// UnpackPortalNotPausedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error PortalNotPaused()
func (pauseProbe *PauseProbe) UnpackPortalNotPausedError(raw []byte) (*PauseProbePortalNotPaused, error) {
	out := new(PauseProbePortalNotPaused)
	if err := pauseProbe.abi.UnpackIntoInterface(out, "PortalNotPaused", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// PortalGuardianMetaData contains all meta data concerning the PortalGuardian contract.
var PortalGuardianMetaData = bind.MetaData{
	ABI: "[{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner_\",\"type\":\"address\"},{\"internalType\":\"contractIOptimismPortal\",\"name\":\"portal_\",\"type\":\"address\"}],\"stateMutability\":\"nonpayable\",\"type\":\"constructor\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"target\",\"type\":\"address\"}],\"name\":\"AddressEmptyCode\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"FailedCall\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"balance\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"needed\",\"type\":\"uint256\"}],\"name\":\"InsufficientBalance\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"}],\"name\":\"NotPauser\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"}],\"name\":\"OwnableInvalidOwner\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"OwnableUnauthorizedAccount\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"PortalNotPaused\",\"type\":\"error\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"previousOwner\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"newOwner\",\"type\":\"address\"}],\"name\":\"OwnershipTransferStarted\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"previousOwner\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"newOwner\",\"type\":\"address\"}],\"name\":\"OwnershipTransferred\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"address\",\"name\":\"target\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"data\",\"type\":\"bytes\"}],\"name\":\"PauseCallChanged\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"pauser\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"string\",\"name\":\"reason\",\"type\":\"string\"}],\"name\":\"PauseRequested\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"address[]\",\"name\":\"pausers\",\"type\":\"address[]\"}],\"name\":\"PausersChanged\",\"type\":\"event\"},{\"inputs\":[],\"name\":\"acceptOwnership\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"target\",\"type\":\"address\"},{\"internalType\":\"bytes\",\"name\":\"data\",\"type\":\"bytes\"}],\"name\":\"execute\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getPausers\",\"outputs\":[{\"internalType\":\"address[]\",\"name\":\"\",\"type\":\"address[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"isPauser\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"owner\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"string\",\"name\":\"reason\",\"type\":\"string\"}],\"name\":\"pause\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"pauseData\",\"outputs\":[{\"internalType\":\"bytes\",\"name\":\"\",\"type\":\"bytes\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"pauseTarget\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"pendingOwner\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"portal\",\"outputs\":[{\"internalType\":\"contractIOptimismPortal\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"renounceOwnership\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"target\",\"type\":\"address\"},{\"internalType\":\"bytes\",\"name\":\"data\",\"type\":\"bytes\"}],\"name\":\"setPauseCall\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address[]\",\"name\":\"pausers\",\"type\":\"address[]\"}],\"name\":\"setPausers\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"newOwner\",\"type\":\"address\"}],\"name\":\"transferOwnership\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"}]",
	ID:  "73daebaa016f8cfd371ed560dfd6260ccc",
	Bin: "0x60a0346100fc57601f61159a38819003918201601f19168301916001600160401b038311848410176101005780849260409485528339810103126100fc5780516001600160a01b03811691908290036100fc57602001516001600160a01b03811681036100fc5781156100e957600180546001600160a01b03199081169091555f80549182168417815560405193916001600160a01b0316907f8be0079c531659141344cd1fd0a4f28419497f9722a3daafe3b4186f6b6457e09080a36080526114859081610115823960805181818161089b01528181610b380152818161128501526113180152f35b631e4fbdf760e01b5f525f60045260245ffd5b5f80fd5b634e487b7160e01b5f52604160045260245ffdfe608060405260033611610010575f80fd5b5f3560e01c806304280b9214610bf95780631cff79cd14610ba657806346fbf68e14610b5c5780636425666b14610b0c5780636da663551461075a578063715018a6146106b657806379ba5097146105cc5780638da5cb5b1461059a5780639ddc3f5c146104b8578063a53b9f1414610208578063acaee38c146101c0578063c0bcd7d714610188578063e30c3978146101555763f2fde38b146100b2575f80fd5b346101515760206003193601126101515773ffffffffffffffffffffffffffffffffffffffff6100e0610e32565b6100e86112e1565b16807fffffffffffffffffffffffff0000000000000000000000000000000000000000600154161760015573ffffffffffffffffffffffffffffffffffffffff5f54167f38d16b8cac22d99fc7c124b9cd0de2d3fa1faef420bfe791d8c362d765e227005f80a3005b5f80fd5b34610151575f60031936011261015157602073ffffffffffffffffffffffffffffffffffffffff60015416604051908152f35b34610151575f6003193601126101515760206101a2611223565b73ffffffffffffffffffffffffffffffffffffffff60405191168152f35b34610151575f60031936011261015157602060406101dc610fc0565b601f19601f835194859381855280519182918282880152018686015e5f85828601015201168101030190f35b346101515760206003193601126101515760043567ffffffffffffffff8111610151573660238201121561015157806004013567ffffffffffffffff81116101515760248201903660248260051b85010111610151576102666112e1565b5f5b6003548110156102e65760019073ffffffffffffffffffffffffffffffffffffffff817fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b0154165f52600260205260405f207fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff00815416905501610268565b50905f5b828110156103555760019073ffffffffffffffffffffffffffffffffffffffff61031b60248360051b880101610f9f565b165f52600260205260405f20827fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff00825416179055016102ea565b509068010000000000000000811161048b576003548160035581818110610457575b50508160035f525f5b82811061041c57505060405190806020830160208452526040820192905f905b8082106103cf577f12b4124f0aadf0d2bc2bdf100dd2e3f209beac41008cf631a80979943db2623584860385a1005b90919384359073ffffffffffffffffffffffffffffffffffffffff82168203610151576020809173ffffffffffffffffffffffffffffffffffffffff6001941681520195019201906103a0565b600190602061042a84610f9f565b930192817fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b015501610380565b6104849103827fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b01610f25565b8281610377565b7f4e487b71000000000000000000000000000000000000000000000000000000005f52604160045260245ffd5b34610151575f600319360112610151576040518060206003549283815201809260035f527fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b905f5b81811061056e5750505081610516910382610f60565b604051918291602083019060208452518091526040830191905f5b81811061053f575050500390f35b825173ffffffffffffffffffffffffffffffffffffffff16845285945060209384019390920191600101610531565b825473ffffffffffffffffffffffffffffffffffffffff16845260209093019260019283019201610500565b34610151575f60031936011261015157602073ffffffffffffffffffffffffffffffffffffffff5f5416604051908152f35b34610151575f600319360112610151573373ffffffffffffffffffffffffffffffffffffffff600154160361068a577fffffffffffffffffffffffff0000000000000000000000000000000000000000600154166001555f54337fffffffffffffffffffffffff00000000000000000000000000000000000000008216175f5573ffffffffffffffffffffffffffffffffffffffff3391167f8be0079c531659141344cd1fd0a4f28419497f9722a3daafe3b4186f6b6457e05f80a3005b7f118cdaa7000000000000000000000000000000000000000000000000000000005f523360045260245ffd5b34610151575f600319360112610151576106ce6112e1565b7fffffffffffffffffffffffff0000000000000000000000000000000000000000600154166001555f73ffffffffffffffffffffffffffffffffffffffff81547fffffffffffffffffffffffff000000000000000000000000000000000000000081168355167f8be0079c531659141344cd1fd0a4f28419497f9722a3daafe3b4186f6b6457e08280a3005b346101515760206003193601126101515760043567ffffffffffffffff81116101515761078b903690600401610e55565b90335f52600260205260ff60405f20541615610ae0576107dc7f3ce41dd7bb4484dc267bd0f3ef20ba425442444be7b2a07a6232d2510f934a6d916040519182916020835233956020840191610f40565b0390a26107e7611223565b6107ef610fc0565b80517f76a67a51000000000000000000000000000000000000000000000000000000007fffffffff0000000000000000000000000000000000000000000000000000000060208401518181169060048510610acc575b501614610941575b50610857916113bd565b506040517f5c975abb00000000000000000000000000000000000000000000000000000000815260208160048173ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000165afa908115610936575f916108fb575b50156108d357005b7fb15fa7d7000000000000000000000000000000000000000000000000000000005f5260045ffd5b90506020813d60201161092e575b8161091660209383610f60565b810103126101515751801515810361015157816108cb565b3d9150610909565b6040513d5f823e3d90fd5b806004108160041802811890818103908111610a9f5780610963602092610f83565b906109716040519283610f60565b8082528261097e82610f83565b94601f198285019601368737860101845e80518101031261015157519173ffffffffffffffffffffffffffffffffffffffff831680930361015157604051927f04dbe3fe00000000000000000000000000000000000000000000000000000000845280600485015260208460248173ffffffffffffffffffffffffffffffffffffffff86165afa8015610936575f90610a6b575b6108579450610a23575b509161084d565b909150604051907f82005715000000000000000000000000000000000000000000000000000000006020830152602482015260248152610a64604482610f60565b9083610a1c565b506020843d602011610a97575b81610a8560209383610f60565b81010312610151576108579351610a12565b3d9150610a78565b7f4e487b71000000000000000000000000000000000000000000000000000000005f52601160045260245ffd5b828092508560040360031b1b161686610845565b7f206a346e000000000000000000000000000000000000000000000000000000005f523360045260245ffd5b34610151575f60031936011261015157602060405173ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000168152f35b346101515760206003193601126101515773ffffffffffffffffffffffffffffffffffffffff610b8a610e32565b165f526002602052602060ff60405f2054166040519015158152f35b3461015157610bb436610e83565b9091610bbe6112e1565b610bc782610f83565b91610bd56040519384610f60565b8083523681850111610151576020815f92610bf79683870137840101526113bd565b005b346101515773ffffffffffffffffffffffffffffffffffffffff610c1c36610e83565b91610c289391936112e1565b16807fffffffffffffffffffffffff0000000000000000000000000000000000000000600454161760045567ffffffffffffffff821161048b57610c6d600554610ed4565b601f8111610dd2575b505f92601f8311600114610d0e57610cfe90837f10e58c41d846e930cf104fbe085787313fa18cc6f45a95631a112dafa25537f4955f91610d03575b508460011b907fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff8660031b1c1916176005555b6040519384938452604060208501526040840191610f40565b0390a1005b905081013586610cb2565b601f19831660055f527f036b6384b5eca791c62761152d0c79bb0604c104a5fb6f4eb0703f3154bb3db0905f5b818110610dba5750907f10e58c41d846e930cf104fbe085787313fa18cc6f45a95631a112dafa25537f49585610cfe949310610d82575b5050600184811b01600555610ce5565b7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff60f88760031b161c19908301351690558580610d72565b83870135835560209687019660019093019201610d3b565b82811115610c7657610e249060055f52601f840160051c9060208510610e2a575b601f82910160051c03907f036b6384b5eca791c62761152d0c79bb0604c104a5fb6f4eb0703f3154bb3db001610f25565b83610c76565b5f9150610df3565b6004359073ffffffffffffffffffffffffffffffffffffffff8216820361015157565b9181601f840112156101515782359167ffffffffffffffff8311610151576020838186019501011161015157565b9060406003198301126101515760043573ffffffffffffffffffffffffffffffffffffffff8116810361015157916024359067ffffffffffffffff821161015157610ed091600401610e55565b9091565b90600182811c92168015610f1b575b6020831014610eee57565b7f4e487b71000000000000000000000000000000000000000000000000000000005f52602260045260245ffd5b91607f1691610ee3565b5f5b828110610f3357505050565b5f82820155600101610f27565b601f8260209493601f1993818652868601375f8582860101520116010190565b90601f601f19910116810190811067ffffffffffffffff82111761048b57604052565b67ffffffffffffffff811161048b57601f01601f191660200190565b3573ffffffffffffffffffffffffffffffffffffffff811681036101515790565b73ffffffffffffffffffffffffffffffffffffffff6004541661112657610fe5611301565b73ffffffffffffffffffffffffffffffffffffffff602081611005611223565b16926024604051809481937f04dbe3fe00000000000000000000000000000000000000000000000000000000835216958660048301525afa90816110f7575b506110b957506040517f6da6635500000000000000000000000000000000000000000000000000000000602082015260206024820152600760448201527f61726269746572000000000000000000000000000000000000000000000000006064820152606481526110b6608482610f60565b90565b604051907f76a67a510000000000000000000000000000000000000000000000000000000060208301526024820152602481526110b6604482610f60565b6020813d60201161111e575b8161111060209383610f60565b810103126101515751611044565b3d9150611103565b604051600554815f61113783610ed4565b80835292600181169081156111ba575060011461115b575b6110b692500382610f60565b509060055f527f036b6384b5eca791c62761152d0c79bb0604c104a5fb6f4eb0703f3154bb3db0905f915b81831061119e5750509060206110b69282010161114f565b6020919350806001915483858801015201910190918392611186565b602092506110b69491507fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff001682840152151560051b82010161114f565b90816020910312610151575173ffffffffffffffffffffffffffffffffffffffff811681036101515790565b60045473ffffffffffffffffffffffffffffffffffffffff16806110b657506040517f35e80ab300000000000000000000000000000000000000000000000000000000815260208160048173ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000165afa908115610936575f916112b8575090565b6110b6915060203d6020116112da575b6112d28183610f60565b8101906111f7565b503d6112c8565b73ffffffffffffffffffffffffffffffffffffffff5f5416330361068a57565b73ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000166040517fb682c444000000000000000000000000000000000000000000000000000000008152602081600481855afa5f918161139c575b50611378575090565b73ffffffffffffffffffffffffffffffffffffffff8116611397575090565b905090565b6113b691925060203d6020116112da576112d28183610f60565b905f61136f565b905f809160208151910182855af18080611472575b156113f25750506040513d81523d5f602083013e60203d82010160405290565b156114395773ffffffffffffffffffffffffffffffffffffffff907f9996b315000000000000000000000000000000000000000000000000000000005f521660045260245ffd5b3d1561144a576040513d5f823e3d90fd5b7fd6bda275000000000000000000000000000000000000000000000000000000005f5260045ffd5b503d1515806113d25750813b15156113d256",
}

// PortalGuardian is an auto generated Go binding around an Ethereum contract.
type PortalGuardian struct {
	abi abi.ABI
}

// GetABI returns the ABI associated with this contract binding.
func (c *PortalGuardian) GetABI() abi.ABI {
	return c.abi
}

// NewPortalGuardian creates a new instance of PortalGuardian.
func NewPortalGuardian() *PortalGuardian {
	parsed, err := PortalGuardianMetaData.ParseABI()
	if err != nil {
		panic(errors.New("invalid ABI: " + err.Error()))
	}
	return &PortalGuardian{abi: *parsed}
}

// Instance creates a wrapper for a deployed contract instance at the given address.
// Use this to create the instance object passed to abigen v2 library functions Call, Transact, etc.
func (c *PortalGuardian) Instance(backend bind.ContractBackend, addr common.Address) *bind.BoundContract {
	return bind.NewBoundContract(addr, c.abi, backend, backend, backend)
}

// PackConstructor is the Go binding used to pack the parameters required for
// contract deployment.
//
// Solidity: constructor(address owner_, address portal_) returns()
func (portalGuardian *PortalGuardian) PackConstructor(owner_ common.Address, portal_ common.Address) []byte {
	enc, err := portalGuardian.abi.Pack("", owner_, portal_)
	if err != nil {
		panic(err)
	}
	return enc
}

// PackAcceptOwnership is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x79ba5097.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function acceptOwnership() returns()
func (portalGuardian *PortalGuardian) PackAcceptOwnership() []byte {
	enc, err := portalGuardian.abi.Pack("acceptOwnership")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackAcceptOwnership is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x79ba5097.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function acceptOwnership() returns()
func (portalGuardian *PortalGuardian) TryPackAcceptOwnership() ([]byte, error) {
	return portalGuardian.abi.Pack("acceptOwnership")
}

// PackExecute is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x1cff79cd.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function execute(address target, bytes data) returns()
func (portalGuardian *PortalGuardian) PackExecute(target common.Address, data []byte) []byte {
	enc, err := portalGuardian.abi.Pack("execute", target, data)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackExecute is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x1cff79cd.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function execute(address target, bytes data) returns()
func (portalGuardian *PortalGuardian) TryPackExecute(target common.Address, data []byte) ([]byte, error) {
	return portalGuardian.abi.Pack("execute", target, data)
}

// PackGetPausers is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x9ddc3f5c.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getPausers() view returns(address[])
func (portalGuardian *PortalGuardian) PackGetPausers() []byte {
	enc, err := portalGuardian.abi.Pack("getPausers")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetPausers is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x9ddc3f5c.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getPausers() view returns(address[])
func (portalGuardian *PortalGuardian) TryPackGetPausers() ([]byte, error) {
	return portalGuardian.abi.Pack("getPausers")
}

// UnpackGetPausers is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x9ddc3f5c.
//
// Solidity: function getPausers() view returns(address[])
func (portalGuardian *PortalGuardian) UnpackGetPausers(data []byte) ([]common.Address, error) {
	out, err := portalGuardian.abi.Unpack("getPausers", data)
	if err != nil {
		return *new([]common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new([]common.Address)).(*[]common.Address)
	return out0, nil
}

// PackIsPauser is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x46fbf68e.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function isPauser(address account) view returns(bool)
func (portalGuardian *PortalGuardian) PackIsPauser(account common.Address) []byte {
	enc, err := portalGuardian.abi.Pack("isPauser", account)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackIsPauser is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x46fbf68e.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function isPauser(address account) view returns(bool)
func (portalGuardian *PortalGuardian) TryPackIsPauser(account common.Address) ([]byte, error) {
	return portalGuardian.abi.Pack("isPauser", account)
}

// UnpackIsPauser is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x46fbf68e.
//
// Solidity: function isPauser(address account) view returns(bool)
func (portalGuardian *PortalGuardian) UnpackIsPauser(data []byte) (bool, error) {
	out, err := portalGuardian.abi.Unpack("isPauser", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackOwner is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8da5cb5b.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function owner() view returns(address)
func (portalGuardian *PortalGuardian) PackOwner() []byte {
	enc, err := portalGuardian.abi.Pack("owner")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackOwner is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8da5cb5b.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function owner() view returns(address)
func (portalGuardian *PortalGuardian) TryPackOwner() ([]byte, error) {
	return portalGuardian.abi.Pack("owner")
}

// UnpackOwner is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x8da5cb5b.
//
// Solidity: function owner() view returns(address)
func (portalGuardian *PortalGuardian) UnpackOwner(data []byte) (common.Address, error) {
	out, err := portalGuardian.abi.Unpack("owner", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackPause is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x6da66355.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function pause(string reason) returns()
func (portalGuardian *PortalGuardian) PackPause(reason string) []byte {
	enc, err := portalGuardian.abi.Pack("pause", reason)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPause is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x6da66355.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function pause(string reason) returns()
func (portalGuardian *PortalGuardian) TryPackPause(reason string) ([]byte, error) {
	return portalGuardian.abi.Pack("pause", reason)
}

// PackPauseData is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xacaee38c.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function pauseData() view returns(bytes)
func (portalGuardian *PortalGuardian) PackPauseData() []byte {
	enc, err := portalGuardian.abi.Pack("pauseData")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPauseData is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xacaee38c.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function pauseData() view returns(bytes)
func (portalGuardian *PortalGuardian) TryPackPauseData() ([]byte, error) {
	return portalGuardian.abi.Pack("pauseData")
}

// UnpackPauseData is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xacaee38c.
//
// Solidity: function pauseData() view returns(bytes)
func (portalGuardian *PortalGuardian) UnpackPauseData(data []byte) ([]byte, error) {
	out, err := portalGuardian.abi.Unpack("pauseData", data)
	if err != nil {
		return *new([]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([]byte)).(*[]byte)
	return out0, nil
}

// PackPauseTarget is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc0bcd7d7.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function pauseTarget() view returns(address)
func (portalGuardian *PortalGuardian) PackPauseTarget() []byte {
	enc, err := portalGuardian.abi.Pack("pauseTarget")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPauseTarget is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc0bcd7d7.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function pauseTarget() view returns(address)
func (portalGuardian *PortalGuardian) TryPackPauseTarget() ([]byte, error) {
	return portalGuardian.abi.Pack("pauseTarget")
}

// UnpackPauseTarget is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xc0bcd7d7.
//
// Solidity: function pauseTarget() view returns(address)
func (portalGuardian *PortalGuardian) UnpackPauseTarget(data []byte) (common.Address, error) {
	out, err := portalGuardian.abi.Unpack("pauseTarget", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackPendingOwner is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe30c3978.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function pendingOwner() view returns(address)
func (portalGuardian *PortalGuardian) PackPendingOwner() []byte {
	enc, err := portalGuardian.abi.Pack("pendingOwner")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPendingOwner is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe30c3978.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function pendingOwner() view returns(address)
func (portalGuardian *PortalGuardian) TryPackPendingOwner() ([]byte, error) {
	return portalGuardian.abi.Pack("pendingOwner")
}

// UnpackPendingOwner is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xe30c3978.
//
// Solidity: function pendingOwner() view returns(address)
func (portalGuardian *PortalGuardian) UnpackPendingOwner(data []byte) (common.Address, error) {
	out, err := portalGuardian.abi.Unpack("pendingOwner", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackPortal is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x6425666b.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function portal() view returns(address)
func (portalGuardian *PortalGuardian) PackPortal() []byte {
	enc, err := portalGuardian.abi.Pack("portal")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPortal is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x6425666b.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function portal() view returns(address)
func (portalGuardian *PortalGuardian) TryPackPortal() ([]byte, error) {
	return portalGuardian.abi.Pack("portal")
}

// UnpackPortal is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x6425666b.
//
// Solidity: function portal() view returns(address)
func (portalGuardian *PortalGuardian) UnpackPortal(data []byte) (common.Address, error) {
	out, err := portalGuardian.abi.Unpack("portal", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackRenounceOwnership is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x715018a6.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function renounceOwnership() returns()
func (portalGuardian *PortalGuardian) PackRenounceOwnership() []byte {
	enc, err := portalGuardian.abi.Pack("renounceOwnership")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRenounceOwnership is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x715018a6.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function renounceOwnership() returns()
func (portalGuardian *PortalGuardian) TryPackRenounceOwnership() ([]byte, error) {
	return portalGuardian.abi.Pack("renounceOwnership")
}

// PackSetPauseCall is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x04280b92.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setPauseCall(address target, bytes data) returns()
func (portalGuardian *PortalGuardian) PackSetPauseCall(target common.Address, data []byte) []byte {
	enc, err := portalGuardian.abi.Pack("setPauseCall", target, data)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetPauseCall is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x04280b92.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setPauseCall(address target, bytes data) returns()
func (portalGuardian *PortalGuardian) TryPackSetPauseCall(target common.Address, data []byte) ([]byte, error) {
	return portalGuardian.abi.Pack("setPauseCall", target, data)
}

// PackSetPausers is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xa53b9f14.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setPausers(address[] pausers) returns()
func (portalGuardian *PortalGuardian) PackSetPausers(pausers []common.Address) []byte {
	enc, err := portalGuardian.abi.Pack("setPausers", pausers)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetPausers is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xa53b9f14.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setPausers(address[] pausers) returns()
func (portalGuardian *PortalGuardian) TryPackSetPausers(pausers []common.Address) ([]byte, error) {
	return portalGuardian.abi.Pack("setPausers", pausers)
}

// PackTransferOwnership is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf2fde38b.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function transferOwnership(address newOwner) returns()
func (portalGuardian *PortalGuardian) PackTransferOwnership(newOwner common.Address) []byte {
	enc, err := portalGuardian.abi.Pack("transferOwnership", newOwner)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackTransferOwnership is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf2fde38b.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function transferOwnership(address newOwner) returns()
func (portalGuardian *PortalGuardian) TryPackTransferOwnership(newOwner common.Address) ([]byte, error) {
	return portalGuardian.abi.Pack("transferOwnership", newOwner)
}

// PortalGuardianOwnershipTransferStarted represents a OwnershipTransferStarted event raised by the PortalGuardian contract.
type PortalGuardianOwnershipTransferStarted struct {
	PreviousOwner common.Address
	NewOwner      common.Address
	Raw           *types.Log // Blockchain specific contextual infos
}

const PortalGuardianOwnershipTransferStartedEventName = "OwnershipTransferStarted"

// ContractEventName returns the user-defined event name.
func (PortalGuardianOwnershipTransferStarted) ContractEventName() string {
	return PortalGuardianOwnershipTransferStartedEventName
}

// UnpackOwnershipTransferStartedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event OwnershipTransferStarted(address indexed previousOwner, address indexed newOwner)
func (portalGuardian *PortalGuardian) UnpackOwnershipTransferStartedEvent(log *types.Log) (*PortalGuardianOwnershipTransferStarted, error) {
	event := "OwnershipTransferStarted"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != portalGuardian.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(PortalGuardianOwnershipTransferStarted)
	if len(log.Data) > 0 {
		if err := portalGuardian.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range portalGuardian.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// PortalGuardianOwnershipTransferred represents a OwnershipTransferred event raised by the PortalGuardian contract.
type PortalGuardianOwnershipTransferred struct {
	PreviousOwner common.Address
	NewOwner      common.Address
	Raw           *types.Log // Blockchain specific contextual infos
}

const PortalGuardianOwnershipTransferredEventName = "OwnershipTransferred"

// ContractEventName returns the user-defined event name.
func (PortalGuardianOwnershipTransferred) ContractEventName() string {
	return PortalGuardianOwnershipTransferredEventName
}

// UnpackOwnershipTransferredEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event OwnershipTransferred(address indexed previousOwner, address indexed newOwner)
func (portalGuardian *PortalGuardian) UnpackOwnershipTransferredEvent(log *types.Log) (*PortalGuardianOwnershipTransferred, error) {
	event := "OwnershipTransferred"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != portalGuardian.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(PortalGuardianOwnershipTransferred)
	if len(log.Data) > 0 {
		if err := portalGuardian.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range portalGuardian.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// PortalGuardianPauseCallChanged represents a PauseCallChanged event raised by the PortalGuardian contract.
type PortalGuardianPauseCallChanged struct {
	Target common.Address
	Data   []byte
	Raw    *types.Log // Blockchain specific contextual infos
}

const PortalGuardianPauseCallChangedEventName = "PauseCallChanged"

// ContractEventName returns the user-defined event name.
func (PortalGuardianPauseCallChanged) ContractEventName() string {
	return PortalGuardianPauseCallChangedEventName
}

// UnpackPauseCallChangedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event PauseCallChanged(address target, bytes data)
func (portalGuardian *PortalGuardian) UnpackPauseCallChangedEvent(log *types.Log) (*PortalGuardianPauseCallChanged, error) {
	event := "PauseCallChanged"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != portalGuardian.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(PortalGuardianPauseCallChanged)
	if len(log.Data) > 0 {
		if err := portalGuardian.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range portalGuardian.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// PortalGuardianPauseRequested represents a PauseRequested event raised by the PortalGuardian contract.
type PortalGuardianPauseRequested struct {
	Pauser common.Address
	Reason string
	Raw    *types.Log // Blockchain specific contextual infos
}

const PortalGuardianPauseRequestedEventName = "PauseRequested"

// ContractEventName returns the user-defined event name.
func (PortalGuardianPauseRequested) ContractEventName() string {
	return PortalGuardianPauseRequestedEventName
}

// UnpackPauseRequestedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event PauseRequested(address indexed pauser, string reason)
func (portalGuardian *PortalGuardian) UnpackPauseRequestedEvent(log *types.Log) (*PortalGuardianPauseRequested, error) {
	event := "PauseRequested"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != portalGuardian.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(PortalGuardianPauseRequested)
	if len(log.Data) > 0 {
		if err := portalGuardian.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range portalGuardian.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// PortalGuardianPausersChanged represents a PausersChanged event raised by the PortalGuardian contract.
type PortalGuardianPausersChanged struct {
	Pausers []common.Address
	Raw     *types.Log // Blockchain specific contextual infos
}

const PortalGuardianPausersChangedEventName = "PausersChanged"

// ContractEventName returns the user-defined event name.
func (PortalGuardianPausersChanged) ContractEventName() string {
	return PortalGuardianPausersChangedEventName
}

// UnpackPausersChangedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event PausersChanged(address[] pausers)
func (portalGuardian *PortalGuardian) UnpackPausersChangedEvent(log *types.Log) (*PortalGuardianPausersChanged, error) {
	event := "PausersChanged"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != portalGuardian.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(PortalGuardianPausersChanged)
	if len(log.Data) > 0 {
		if err := portalGuardian.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range portalGuardian.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// UnpackError attempts to decode the provided error data using user-defined
// error definitions.
func (portalGuardian *PortalGuardian) UnpackError(raw []byte) (any, error) {
	if bytes.Equal(raw[:4], portalGuardian.abi.Errors["AddressEmptyCode"].ID.Bytes()[:4]) {
		return portalGuardian.UnpackAddressEmptyCodeError(raw[4:])
	}
	if bytes.Equal(raw[:4], portalGuardian.abi.Errors["FailedCall"].ID.Bytes()[:4]) {
		return portalGuardian.UnpackFailedCallError(raw[4:])
	}
	if bytes.Equal(raw[:4], portalGuardian.abi.Errors["InsufficientBalance"].ID.Bytes()[:4]) {
		return portalGuardian.UnpackInsufficientBalanceError(raw[4:])
	}
	if bytes.Equal(raw[:4], portalGuardian.abi.Errors["NotPauser"].ID.Bytes()[:4]) {
		return portalGuardian.UnpackNotPauserError(raw[4:])
	}
	if bytes.Equal(raw[:4], portalGuardian.abi.Errors["OwnableInvalidOwner"].ID.Bytes()[:4]) {
		return portalGuardian.UnpackOwnableInvalidOwnerError(raw[4:])
	}
	if bytes.Equal(raw[:4], portalGuardian.abi.Errors["OwnableUnauthorizedAccount"].ID.Bytes()[:4]) {
		return portalGuardian.UnpackOwnableUnauthorizedAccountError(raw[4:])
	}
	if bytes.Equal(raw[:4], portalGuardian.abi.Errors["PortalNotPaused"].ID.Bytes()[:4]) {
		return portalGuardian.UnpackPortalNotPausedError(raw[4:])
	}
	return nil, errors.New("Unknown error")
}

// PortalGuardianAddressEmptyCode represents a AddressEmptyCode error raised by the PortalGuardian contract.
type PortalGuardianAddressEmptyCode struct {
	Target common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error AddressEmptyCode(address target)
func PortalGuardianAddressEmptyCodeErrorID() common.Hash {
	return common.HexToHash("0x9996b315c842ff135b8fc4a08ad5df1c344efbc03d2687aecc0678050d2aac89")
}

// UnpackAddressEmptyCodeError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error AddressEmptyCode(address target)
func (portalGuardian *PortalGuardian) UnpackAddressEmptyCodeError(raw []byte) (*PortalGuardianAddressEmptyCode, error) {
	out := new(PortalGuardianAddressEmptyCode)
	if err := portalGuardian.abi.UnpackIntoInterface(out, "AddressEmptyCode", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// PortalGuardianFailedCall represents a FailedCall error raised by the PortalGuardian contract.
type PortalGuardianFailedCall struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error FailedCall()
func PortalGuardianFailedCallErrorID() common.Hash {
	return common.HexToHash("0xd6bda27508c0fb6d8a39b4b122878dab26f731a7d4e4abe711dd3731899052a4")
}

// UnpackFailedCallError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error FailedCall()
func (portalGuardian *PortalGuardian) UnpackFailedCallError(raw []byte) (*PortalGuardianFailedCall, error) {
	out := new(PortalGuardianFailedCall)
	if err := portalGuardian.abi.UnpackIntoInterface(out, "FailedCall", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// PortalGuardianInsufficientBalance represents a InsufficientBalance error raised by the PortalGuardian contract.
type PortalGuardianInsufficientBalance struct {
	Balance *big.Int
	Needed  *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error InsufficientBalance(uint256 balance, uint256 needed)
func PortalGuardianInsufficientBalanceErrorID() common.Hash {
	return common.HexToHash("0xcf4791818fba6e019216eb4864093b4947f674afada5d305e57d598b641dad1d")
}

// UnpackInsufficientBalanceError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error InsufficientBalance(uint256 balance, uint256 needed)
func (portalGuardian *PortalGuardian) UnpackInsufficientBalanceError(raw []byte) (*PortalGuardianInsufficientBalance, error) {
	out := new(PortalGuardianInsufficientBalance)
	if err := portalGuardian.abi.UnpackIntoInterface(out, "InsufficientBalance", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// PortalGuardianNotPauser represents a NotPauser error raised by the PortalGuardian contract.
type PortalGuardianNotPauser struct {
	Caller common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotPauser(address caller)
func PortalGuardianNotPauserErrorID() common.Hash {
	return common.HexToHash("0x206a346e13ac829b87065741a38813b204c7b4a46c9fb833bcd8141d92675a78")
}

// UnpackNotPauserError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotPauser(address caller)
func (portalGuardian *PortalGuardian) UnpackNotPauserError(raw []byte) (*PortalGuardianNotPauser, error) {
	out := new(PortalGuardianNotPauser)
	if err := portalGuardian.abi.UnpackIntoInterface(out, "NotPauser", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// PortalGuardianOwnableInvalidOwner represents a OwnableInvalidOwner error raised by the PortalGuardian contract.
type PortalGuardianOwnableInvalidOwner struct {
	Owner common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error OwnableInvalidOwner(address owner)
func PortalGuardianOwnableInvalidOwnerErrorID() common.Hash {
	return common.HexToHash("0x1e4fbdf7f3ef8bcaa855599e3abf48b232380f183f08f6f813d9ffa5bd585188")
}

// UnpackOwnableInvalidOwnerError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error OwnableInvalidOwner(address owner)
func (portalGuardian *PortalGuardian) UnpackOwnableInvalidOwnerError(raw []byte) (*PortalGuardianOwnableInvalidOwner, error) {
	out := new(PortalGuardianOwnableInvalidOwner)
	if err := portalGuardian.abi.UnpackIntoInterface(out, "OwnableInvalidOwner", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// PortalGuardianOwnableUnauthorizedAccount represents a OwnableUnauthorizedAccount error raised by the PortalGuardian contract.
type PortalGuardianOwnableUnauthorizedAccount struct {
	Account common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error OwnableUnauthorizedAccount(address account)
func PortalGuardianOwnableUnauthorizedAccountErrorID() common.Hash {
	return common.HexToHash("0x118cdaa7a341953d1887a2245fd6665d741c67c8c50581daa59e1d03373fa188")
}

// UnpackOwnableUnauthorizedAccountError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error OwnableUnauthorizedAccount(address account)
func (portalGuardian *PortalGuardian) UnpackOwnableUnauthorizedAccountError(raw []byte) (*PortalGuardianOwnableUnauthorizedAccount, error) {
	out := new(PortalGuardianOwnableUnauthorizedAccount)
	if err := portalGuardian.abi.UnpackIntoInterface(out, "OwnableUnauthorizedAccount", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// PortalGuardianPortalNotPaused represents a PortalNotPaused error raised by the PortalGuardian contract.
type PortalGuardianPortalNotPaused struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error PortalNotPaused()
func PortalGuardianPortalNotPausedErrorID() common.Hash {
	return common.HexToHash("0xb15fa7d760f422339e7f09891e471cb88bcc3b1c859836e5bbef4a5d99cafb74")
}

// UnpackPortalNotPausedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error PortalNotPaused()
func (portalGuardian *PortalGuardian) UnpackPortalNotPausedError(raw []byte) (*PortalGuardianPortalNotPaused, error) {
	out := new(PortalGuardianPortalNotPaused)
	if err := portalGuardian.abi.UnpackIntoInterface(out, "PortalNotPaused", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// ReplacementRelayMetaData contains all meta data concerning the ReplacementRelay contract.
var ReplacementRelayMetaData = bind.MetaData{
	ABI: "[{\"inputs\":[{\"internalType\":\"contractIUnchainedRelay\",\"name\":\"replacedRelay_\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"genesisRoot\",\"type\":\"bytes32\"},{\"internalType\":\"uint64\",\"name\":\"blocksPerEpoch\",\"type\":\"uint64\"}],\"stateMutability\":\"nonpayable\",\"type\":\"constructor\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"bits\",\"type\":\"uint8\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"SafeCastOverflowedUintDowncast\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"expectedEpoch\",\"type\":\"uint64\"}],\"name\":\"UnexpectedEpoch\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"}],\"name\":\"UnexpectedParentRoot\",\"type\":\"error\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"claimId\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"address\",\"name\":\"game\",\"type\":\"address\"}],\"name\":\"RootRelayed\",\"type\":\"event\"},{\"inputs\":[],\"name\":\"disputeGameFactory\",\"outputs\":[{\"internalType\":\"contractIDisputeGameFactory\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"gameType\",\"outputs\":[{\"internalType\":\"uint32\",\"name\":\"\",\"type\":\"uint32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"nextEpoch\",\"outputs\":[{\"internalType\":\"uint64\",\"name\":\"\",\"type\":\"uint64\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"portal\",\"outputs\":[{\"internalType\":\"contractIOptimismPortal\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"l2BlockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"parentRoot\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"root\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"claimId\",\"type\":\"bytes32\"},{\"internalType\":\"bytes[]\",\"name\":\"signatures\",\"type\":\"bytes[]\"}],\"internalType\":\"structRootChain.Transition[]\",\"name\":\"transitions\",\"type\":\"tuple[]\"}],\"name\":\"relayTransitions\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"replacedRelay\",\"outputs\":[{\"internalType\":\"contractIUnchainedRelay\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"}]",
	ID:  "5ca9962ca68edf105f6864a576912370a8",
	Bin: "0x61012080604052346101cf57606081610f5080380380916100208285610260565b8339810103126101cf5780516001600160a01b038116918282036101cf576020810151604090910151926001600160401b03841684036101cf57604051636425666b60e01b8152602081600481855afa9081156101db575f9161021b575b506020600492604051938480926394391a6d60e01b82525afa9182156101db575f926101e6575b50608081905260405163f2b4e61760e01b81529190602090839060049082906001600160a01b03165afa80156101db575f9061018f575b633fffffff925060a05260e01c1663400000000163ffffffff811161017b5760c05260401c60018060c01b03195f5416175f5560e05261010052604051610cb890816102988239608051816107e7015260a051818181608901526101d8015260c05181818160cd015281816101fb0152610b83015260e051818181610149015281816102570152818161096e0152610b0401526101005181610a6d0152f35b634e487b7160e01b5f52601160045260245ffd5b50906020813d6020116101d3575b816101aa60209383610260565b810103126101cf5751906001600160a01b03821682036101cf57633fffffff916100dc565b5f80fd5b3d915061019d565b6040513d5f823e3d90fd5b91506020823d602011610213575b8161020160209383610260565b810103126101cf5790519060206100a5565b3d91506101f4565b90506020813d602011610258575b8161023660209383610260565b810103126101cf5751906001600160a01b03821682036101cf5790602061007e565b3d9150610229565b601f909101601f19168101906001600160401b0382119082101761028357604052565b634e487b7160e01b5f52604160045260245ffdfe60808060405260033611610011575f80fd5b5f3560e01c9081636425666b146107bd5750806364c4d1dd1461016d57806381e618a61461011d578063aea0e78b146100f1578063bbdc02db146100b15763f2b4e6171461005d575f80fd5b346100ad575f6003193601126100ad57602060405173ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000168152f35b5f80fd5b346100ad575f6003193601126100ad57602060405163ffffffff7f0000000000000000000000000000000000000000000000000000000000000000168152f35b346100ad575f6003193601126100ad57602061010b610920565b67ffffffffffffffff60405191168152f35b346100ad575f6003193601126100ad57602060405173ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000168152f35b346100ad5760206003193601126100ad5760043567ffffffffffffffff81116100ad57366023820112156100ad57806004013567ffffffffffffffff81116100ad573660248260051b840101116100ad57905f9173ffffffffffffffffffffffffffffffffffffffff7f000000000000000000000000000000000000000000000000000000000000000016917f00000000000000000000000000000000000000000000000000000000000000007fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff1d823603019073ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000169163ffffffff4211907fffffffff000000000000000000000000000000000000000000000000000000004260e01b16945b868910156107bb5760248960051b82010135828112156100ad5781019860248a01996102f36102d5610920565b8c67ffffffffffffffff806102e98361080b565b931693849261080b565b9216036107825750506103058b610a2a565b61030e8c61080b565b901561074c575061031e8b61080b565b90604481019161032d8361080b565b9160848101359160a48201359367ffffffffffffffff604051918160208401947f368a0fcb259bcdb503cfe15f5ba5cfb286b5b433cfde0343417dfb0ee04f1e668652166040840152166060820152606483013560808201528360a08201528460c082015260c081526103a160e082610820565b5190209060c48101357fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffbd36839003018112156100ad570160240180359067ffffffffffffffff82116100ad5760208101918060051b9081360384136100ad578d3b156100ad579182604051957f7678af6200000000000000000000000000000000000000000000000000000000875260448701906004880152604060248801525260648086019286010193925f917fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffc181360301905b8284106106a257505050505050818b9e9f9798999a9b9d9e819d9e9d805f9403915afa801561065657899467ffffffffffffffff926104ef92610692575b507fffffffffffffffff0000000000000000000000000000000000000000000000006104df8961080b565b60c01b168460401c175f5561080b565b169261066157610552928d60209260405192848401528d60408401526024835261051a604484610820565b5f8c604051978895869485937f82ecf2f6000000000000000000000000000000000000000000000000000000008552600485016108af565b03925af1918215610656575f926105ce575b5060407ff3bc4f24ab5bada85d7da334e207fbf4d018770b18a50b3e3bf5c25347d47bdc9173ffffffffffffffffffffffffffffffffffffffff67ffffffffffffffff6105b260019861080b565b16948351928352166020820152a20197969594939291906102a8565b9391506020843d821161064e575b816105e960209383610820565b810103126100ad5760407ff3bc4f24ab5bada85d7da334e207fbf4d018770b18a50b3e3bf5c25347d47bdc9173ffffffffffffffffffffffffffffffffffffffff67ffffffffffffffff6105b261064160019961088e565b9698505050509150610564565b3d91506105dc565b6040513d5f823e3d90fd5b7f6dfcc650000000000000000000000000000000000000000000000000000000005f5260206004524260245260445ffd5b5f61069c91610820565b5f6104b4565b9091929394957fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff9c8882030186528635838112156100ad578201906040602083013592019167ffffffffffffffff81116100ad5780360383136100ad576020827fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe0601f8480600198869897879852868601375f85828601015201160101980196019401929190610476565b67ffffffffffffffff907f710d4eb9000000000000000000000000000000000000000000000000000000005f521660045260245ffd5b67ffffffffffffffff907f3e481fd3000000000000000000000000000000000000000000000000000000005f521660045260245260445ffd5b005b346100ad575f6003193601126100ad5760209073ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000168152f35b3567ffffffffffffffff811681036100ad5790565b90601f7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe0910116810190811067ffffffffffffffff82111761086157604052565b7f4e487b71000000000000000000000000000000000000000000000000000000005f52604160045260245ffd5b519073ffffffffffffffffffffffffffffffffffffffff821682036100ad57565b916020608094601f9263ffffffff7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe09516865282860152606060408601528051918291826060880152018686015e5f8582860101520116010190565b519067ffffffffffffffff821682036100ad57565b5f5460c01c806109d857506040517faea0e78b00000000000000000000000000000000000000000000000000000000815260208160048173ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000165afa908115610656575f916109a1575090565b90506020813d6020116109d0575b816109bc60209383610820565b810103126100ad576109cd9061090b565b90565b3d91506109af565b6109cd905b67ffffffffffffffff60019116019067ffffffffffffffff82116109fd57565b7f4e487b71000000000000000000000000000000000000000000000000000000005f52601160045260245ffd5b610a338161080b565b5f549067ffffffffffffffff80610a4c8460c01c6109dd565b16911614610c885750610a616020820161080b565b67ffffffffffffffff807f00000000000000000000000000000000000000000000000000000000000000001691160367ffffffffffffffff81116109fd5767ffffffffffffffff6040519116602082015260208152610ac1604082610820565b6040517ff2b4e61700000000000000000000000000000000000000000000000000000000815260208160048173ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000165afa908115610656575f91610c35575b50906040918273ffffffffffffffffffffffffffffffffffffffff610bab958251968795869485937f5f0150cb00000000000000000000000000000000000000000000000000000000855201357f0000000000000000000000000000000000000000000000000000000000000000600485016108af565b0392165afa8015610656575f90610bda575b73ffffffffffffffffffffffffffffffffffffffff915016151590565b506040813d604011610c2d575b81610bf460409383610820565b810103126100ad5780610c276020610c2073ffffffffffffffffffffffffffffffffffffffff9461088e565b920161090b565b50610bbd565b3d9150610be7565b90506020813d602011610c80575b81610c5060209383610820565b810103126100ad57519073ffffffffffffffffffffffffffffffffffffffff821682036100ad5790610bab610b34565b3d9150610c43565b60407fffffffffffffffffffffffffffffffffffffffffffffffff00000000000000008092821b1692013516149056",
}

// ReplacementRelay is an auto generated Go binding around an Ethereum contract.
type ReplacementRelay struct {
	abi abi.ABI
}

// GetABI returns the ABI associated with this contract binding.
func (c *ReplacementRelay) GetABI() abi.ABI {
	return c.abi
}

// NewReplacementRelay creates a new instance of ReplacementRelay.
func NewReplacementRelay() *ReplacementRelay {
	parsed, err := ReplacementRelayMetaData.ParseABI()
	if err != nil {
		panic(errors.New("invalid ABI: " + err.Error()))
	}
	return &ReplacementRelay{abi: *parsed}
}

// Instance creates a wrapper for a deployed contract instance at the given address.
// Use this to create the instance object passed to abigen v2 library functions Call, Transact, etc.
func (c *ReplacementRelay) Instance(backend bind.ContractBackend, addr common.Address) *bind.BoundContract {
	return bind.NewBoundContract(addr, c.abi, backend, backend, backend)
}

// PackConstructor is the Go binding used to pack the parameters required for
// contract deployment.
//
// Solidity: constructor(address replacedRelay_, bytes32 genesisRoot, uint64 blocksPerEpoch) returns()
func (replacementRelay *ReplacementRelay) PackConstructor(replacedRelay_ common.Address, genesisRoot [32]byte, blocksPerEpoch uint64) []byte {
	enc, err := replacementRelay.abi.Pack("", replacedRelay_, genesisRoot, blocksPerEpoch)
	if err != nil {
		panic(err)
	}
	return enc
}

// PackDisputeGameFactory is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf2b4e617.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function disputeGameFactory() view returns(address)
func (replacementRelay *ReplacementRelay) PackDisputeGameFactory() []byte {
	enc, err := replacementRelay.abi.Pack("disputeGameFactory")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDisputeGameFactory is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf2b4e617.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function disputeGameFactory() view returns(address)
func (replacementRelay *ReplacementRelay) TryPackDisputeGameFactory() ([]byte, error) {
	return replacementRelay.abi.Pack("disputeGameFactory")
}

// UnpackDisputeGameFactory is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xf2b4e617.
//
// Solidity: function disputeGameFactory() view returns(address)
func (replacementRelay *ReplacementRelay) UnpackDisputeGameFactory(data []byte) (common.Address, error) {
	out, err := replacementRelay.abi.Unpack("disputeGameFactory", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackGameType is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbbdc02db.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function gameType() view returns(uint32)
func (replacementRelay *ReplacementRelay) PackGameType() []byte {
	enc, err := replacementRelay.abi.Pack("gameType")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGameType is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbbdc02db.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function gameType() view returns(uint32)
func (replacementRelay *ReplacementRelay) TryPackGameType() ([]byte, error) {
	return replacementRelay.abi.Pack("gameType")
}

// UnpackGameType is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xbbdc02db.
//
// Solidity: function gameType() view returns(uint32)
func (replacementRelay *ReplacementRelay) UnpackGameType(data []byte) (uint32, error) {
	out, err := replacementRelay.abi.Unpack("gameType", data)
	if err != nil {
		return *new(uint32), err
	}
	out0 := *abi.ConvertType(out[0], new(uint32)).(*uint32)
	return out0, nil
}

// PackNextEpoch is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xaea0e78b.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function nextEpoch() view returns(uint64)
func (replacementRelay *ReplacementRelay) PackNextEpoch() []byte {
	enc, err := replacementRelay.abi.Pack("nextEpoch")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackNextEpoch is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xaea0e78b.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function nextEpoch() view returns(uint64)
func (replacementRelay *ReplacementRelay) TryPackNextEpoch() ([]byte, error) {
	return replacementRelay.abi.Pack("nextEpoch")
}

// UnpackNextEpoch is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xaea0e78b.
//
// Solidity: function nextEpoch() view returns(uint64)
func (replacementRelay *ReplacementRelay) UnpackNextEpoch(data []byte) (uint64, error) {
	out, err := replacementRelay.abi.Unpack("nextEpoch", data)
	if err != nil {
		return *new(uint64), err
	}
	out0 := *abi.ConvertType(out[0], new(uint64)).(*uint64)
	return out0, nil
}

// PackPortal is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x6425666b.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function portal() view returns(address)
func (replacementRelay *ReplacementRelay) PackPortal() []byte {
	enc, err := replacementRelay.abi.Pack("portal")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPortal is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x6425666b.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function portal() view returns(address)
func (replacementRelay *ReplacementRelay) TryPackPortal() ([]byte, error) {
	return replacementRelay.abi.Pack("portal")
}

// UnpackPortal is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x6425666b.
//
// Solidity: function portal() view returns(address)
func (replacementRelay *ReplacementRelay) UnpackPortal(data []byte) (common.Address, error) {
	out, err := replacementRelay.abi.Unpack("portal", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackRelayTransitions is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x64c4d1dd.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function relayTransitions((uint64,uint64,bytes32,bytes32,bytes32,bytes[])[] transitions) returns()
func (replacementRelay *ReplacementRelay) PackRelayTransitions(transitions []RootChainTransition) []byte {
	enc, err := replacementRelay.abi.Pack("relayTransitions", transitions)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRelayTransitions is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x64c4d1dd.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function relayTransitions((uint64,uint64,bytes32,bytes32,bytes32,bytes[])[] transitions) returns()
func (replacementRelay *ReplacementRelay) TryPackRelayTransitions(transitions []RootChainTransition) ([]byte, error) {
	return replacementRelay.abi.Pack("relayTransitions", transitions)
}

// PackReplacedRelay is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x81e618a6.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function replacedRelay() view returns(address)
func (replacementRelay *ReplacementRelay) PackReplacedRelay() []byte {
	enc, err := replacementRelay.abi.Pack("replacedRelay")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackReplacedRelay is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x81e618a6.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function replacedRelay() view returns(address)
func (replacementRelay *ReplacementRelay) TryPackReplacedRelay() ([]byte, error) {
	return replacementRelay.abi.Pack("replacedRelay")
}

// UnpackReplacedRelay is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x81e618a6.
//
// Solidity: function replacedRelay() view returns(address)
func (replacementRelay *ReplacementRelay) UnpackReplacedRelay(data []byte) (common.Address, error) {
	out, err := replacementRelay.abi.Unpack("replacedRelay", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// ReplacementRelayRootRelayed represents a RootRelayed event raised by the ReplacementRelay contract.
type ReplacementRelayRootRelayed struct {
	Epoch   uint64
	ClaimId [32]byte
	Game    common.Address
	Raw     *types.Log // Blockchain specific contextual infos
}

const ReplacementRelayRootRelayedEventName = "RootRelayed"

// ContractEventName returns the user-defined event name.
func (ReplacementRelayRootRelayed) ContractEventName() string {
	return ReplacementRelayRootRelayedEventName
}

// UnpackRootRelayedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event RootRelayed(uint64 indexed epoch, bytes32 claimId, address game)
func (replacementRelay *ReplacementRelay) UnpackRootRelayedEvent(log *types.Log) (*ReplacementRelayRootRelayed, error) {
	event := "RootRelayed"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != replacementRelay.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(ReplacementRelayRootRelayed)
	if len(log.Data) > 0 {
		if err := replacementRelay.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range replacementRelay.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// UnpackError attempts to decode the provided error data using user-defined
// error definitions.
func (replacementRelay *ReplacementRelay) UnpackError(raw []byte) (any, error) {
	if bytes.Equal(raw[:4], replacementRelay.abi.Errors["SafeCastOverflowedUintDowncast"].ID.Bytes()[:4]) {
		return replacementRelay.UnpackSafeCastOverflowedUintDowncastError(raw[4:])
	}
	if bytes.Equal(raw[:4], replacementRelay.abi.Errors["UnexpectedEpoch"].ID.Bytes()[:4]) {
		return replacementRelay.UnpackUnexpectedEpochError(raw[4:])
	}
	if bytes.Equal(raw[:4], replacementRelay.abi.Errors["UnexpectedParentRoot"].ID.Bytes()[:4]) {
		return replacementRelay.UnpackUnexpectedParentRootError(raw[4:])
	}
	return nil, errors.New("Unknown error")
}

// ReplacementRelaySafeCastOverflowedUintDowncast represents a SafeCastOverflowedUintDowncast error raised by the ReplacementRelay contract.
type ReplacementRelaySafeCastOverflowedUintDowncast struct {
	Bits  uint8
	Value *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error SafeCastOverflowedUintDowncast(uint8 bits, uint256 value)
func ReplacementRelaySafeCastOverflowedUintDowncastErrorID() common.Hash {
	return common.HexToHash("0x6dfcc6503a32754ce7a89698e18201fc5294fd4aad43edefee786f88423b1a12")
}

// UnpackSafeCastOverflowedUintDowncastError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error SafeCastOverflowedUintDowncast(uint8 bits, uint256 value)
func (replacementRelay *ReplacementRelay) UnpackSafeCastOverflowedUintDowncastError(raw []byte) (*ReplacementRelaySafeCastOverflowedUintDowncast, error) {
	out := new(ReplacementRelaySafeCastOverflowedUintDowncast)
	if err := replacementRelay.abi.UnpackIntoInterface(out, "SafeCastOverflowedUintDowncast", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// ReplacementRelayUnexpectedEpoch represents a UnexpectedEpoch error raised by the ReplacementRelay contract.
type ReplacementRelayUnexpectedEpoch struct {
	Epoch         uint64
	ExpectedEpoch uint64
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error UnexpectedEpoch(uint64 epoch, uint64 expectedEpoch)
func ReplacementRelayUnexpectedEpochErrorID() common.Hash {
	return common.HexToHash("0x3e481fd340804db7457b2d0e18cf2de1f9db349866f5e54b2f0b60e097708c52")
}

// UnpackUnexpectedEpochError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error UnexpectedEpoch(uint64 epoch, uint64 expectedEpoch)
func (replacementRelay *ReplacementRelay) UnpackUnexpectedEpochError(raw []byte) (*ReplacementRelayUnexpectedEpoch, error) {
	out := new(ReplacementRelayUnexpectedEpoch)
	if err := replacementRelay.abi.UnpackIntoInterface(out, "UnexpectedEpoch", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// ReplacementRelayUnexpectedParentRoot represents a UnexpectedParentRoot error raised by the ReplacementRelay contract.
type ReplacementRelayUnexpectedParentRoot struct {
	Epoch uint64
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error UnexpectedParentRoot(uint64 epoch)
func ReplacementRelayUnexpectedParentRootErrorID() common.Hash {
	return common.HexToHash("0x710d4eb9d73649e0a2a125255d2b472b299066b0bf5f646fcda9e716b5e8b17c")
}

// UnpackUnexpectedParentRootError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error UnexpectedParentRoot(uint64 epoch)
func (replacementRelay *ReplacementRelay) UnpackUnexpectedParentRootError(raw []byte) (*ReplacementRelayUnexpectedParentRoot, error) {
	out := new(ReplacementRelayUnexpectedParentRoot)
	if err := replacementRelay.abi.UnpackIntoInterface(out, "UnexpectedParentRoot", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// RootRelayMetaData contains all meta data concerning the RootRelay contract.
var RootRelayMetaData = bind.MetaData{
	ABI: "[{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"l2ChainId\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"genesisHash_\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"genesisRoot\",\"type\":\"bytes32\"},{\"internalType\":\"uint64\",\"name\":\"version\",\"type\":\"uint64\"},{\"internalType\":\"address[]\",\"name\":\"signers\",\"type\":\"address[]\"},{\"internalType\":\"contractIOptimismPortal\",\"name\":\"portal_\",\"type\":\"address\"}],\"stateMutability\":\"nonpayable\",\"type\":\"constructor\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"validSignatureCount\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"signerCount\",\"type\":\"uint256\"}],\"name\":\"InvalidCertificate\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"InvalidSigners\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"bits\",\"type\":\"uint8\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"SafeCastOverflowedUintDowncast\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"version\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"currentVersion\",\"type\":\"uint64\"}],\"name\":\"StaleSignerVersion\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"expectedEpoch\",\"type\":\"uint64\"}],\"name\":\"UnexpectedEpoch\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"}],\"name\":\"UnexpectedParentRoot\",\"type\":\"error\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"claimId\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"address\",\"name\":\"game\",\"type\":\"address\"}],\"name\":\"RootRelayed\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"version\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"address[]\",\"name\":\"signers\",\"type\":\"address[]\"}],\"name\":\"SignersChanged\",\"type\":\"event\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"version\",\"type\":\"uint64\"},{\"internalType\":\"address[]\",\"name\":\"signers\",\"type\":\"address[]\"},{\"internalType\":\"bytes[]\",\"name\":\"signatures\",\"type\":\"bytes[]\"}],\"name\":\"changeSigners\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"disputeGameFactory\",\"outputs\":[{\"internalType\":\"contractIDisputeGameFactory\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"gameType\",\"outputs\":[{\"internalType\":\"uint32\",\"name\":\"\",\"type\":\"uint32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"genesisHash\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getSigners\",\"outputs\":[{\"internalType\":\"address[]\",\"name\":\"\",\"type\":\"address[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"nextEpoch\",\"outputs\":[{\"internalType\":\"uint64\",\"name\":\"\",\"type\":\"uint64\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"portal\",\"outputs\":[{\"internalType\":\"contractIOptimismPortal\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"l2BlockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"parentRoot\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"root\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"claimId\",\"type\":\"bytes32\"},{\"internalType\":\"bytes[]\",\"name\":\"signatures\",\"type\":\"bytes[]\"}],\"internalType\":\"structRootChain.Transition[]\",\"name\":\"transitions\",\"type\":\"tuple[]\"}],\"name\":\"relayTransitions\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"signerVersion\",\"outputs\":[{\"internalType\":\"uint64\",\"name\":\"\",\"type\":\"uint64\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"structHash\",\"type\":\"bytes32\"},{\"internalType\":\"bytes[]\",\"name\":\"signatures\",\"type\":\"bytes[]\"}],\"name\":\"verifyCertificate\",\"outputs\":[],\"stateMutability\":\"view\",\"type\":\"function\"}]",
	ID:  "bf38b9f9369f541fc4090e6dcf25805e1d",
	Bin: "0x610120806040523461042e5761156c803803809161001d82856104eb565b8339810160c08282031261042e576100348261050e565b90602083015190604084015161004c6060860161050e565b60808601519093906001600160401b03811161042e5786019583601f8801121561042e578651966001600160401b0388116104ab578760051b9460405198610097602088018b6104eb565b895260208901916020839782010191821161042e57602001915b8183106104cb5750505060a00151946001600160a01b0386169081870361042e578260805260405160208101917fa604fff5a27d5951f334ccda7abff3286a8af29caeeb196a6f2b40a1dce7612b83527f66ae3b283a48f831e498ed19b34104a55fcc846c8f57a7483d05db3950b34f1160408301527fc89efdaa54c0f20c7adf612882df0950f5a951637e0307cdcb4c672f298b8bc6606083015260018060401b031660808201528360a082015260a0815261016f60c0826104eb565b51902060a052865180151590816104bf575b5015610232575f5b5f548110156101d8577f290decd9548b62a8d60345a988386fc84ba6bc95484008f6362f93160ef3e5638101546001600160a01b03165f90815260016020819052604082209190915501610189565b5086955f5b8751811015610268576001600160a01b036101f8828a610522565b5116151580610241575b15610232576001906001600160a01b0361021c828b610522565b51165f528160205281811b60405f2055016101dd565b635e231fff60e01b5f5260045ffd5b506001600160a01b03610254828a610522565b51165f52600160205260405f205415610202565b508651879087906001600160401b0381116104ab576801000000000000000081116104ab575f54815f55808210610481575b50875f805260205f205f5b8381106104645750508351600280546001600160481b03191660ff9290921691909117600885901b68ffffffffffffffff0016179055505060408051602080825293519381018490529081019790925f5b818110610445578860048960208a8a8f7ff68809c9e58d8f93e7e212a969d45f677af011615eac711c10647e51a436d8d48c808d60018060401b0316930390a260c05260405163f2b4e61760e01b815293849182905afa801561043a575f906103ee575b633fffffff925060e05260e01c1663400000000163ffffffff81116103da5761010052600380546001600160c01b031916604092831c17905551611021908161054b8239608051816101f8015260a05181610d78015260c05181610c0a015260e05181818160b5015261073d01526101005181818160f901526107930152f35b634e487b7160e01b5f52601160045260245ffd5b50906020813d602011610432575b81610409602093836104eb565b8101031261042e5751906001600160a01b038216820361042e57633fffffff9161035a565b5f80fd5b3d91506103fc565b6040513d5f823e3d90fd5b82516001600160a01b03168a526020998a0199909201916001016102f6565b82516001600160a01b0316818301556020909201916001016102a5565b5f8052818060205f20019103905f5b82811061049e57505061029a565b5f82820155600101610490565b634e487b7160e01b5f52604160045260245ffd5b6020915011155f610181565b82516001600160a01b038116810361042e578152602092830192016100b1565b601f909101601f19168101906001600160401b038211908210176104ab57604052565b51906001600160401b038216820361042e57565b80518210156105365760209160051b010190565b634e487b7160e01b5f52603260045260245ffdfe60808060405260033611610011575f80fd5b5f3560e01c90816347f7b01114610c2e575080636425666b14610bde57806364c4d1dd146106f3578063650fdc9e1461025a5780637678af621461021b57806394391a6d146101e157806394cf795e14610149578063aea0e78b1461011d578063bbdc02db146100dd5763f2b4e61714610089575f80fd5b346100d9575f6003193601126100d957602060405173ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000168152f35b5f80fd5b346100d9575f6003193601126100d957602060405163ffffffff7f0000000000000000000000000000000000000000000000000000000000000000168152f35b346100d9575f6003193601126100d9576020610137610f02565b67ffffffffffffffff60405191168152f35b346100d9575f6003193601126100d9576040518060205f549182815201905f80527f290decd9548b62a8d60345a988386fc84ba6bc95484008f6362f93160ef3e563905f5b8181106101b5576101b1856101a581870382610cea565b60405191829182610c86565b0390f35b825473ffffffffffffffffffffffffffffffffffffffff1684526020909301926001928301920161018e565b346100d9575f6003193601126100d95760206040517f00000000000000000000000000000000000000000000000000000000000000008152f35b346100d95760406003193601126100d95760243567ffffffffffffffff81116100d95761024f610258913690600401610c55565b90600435610d4c565b005b346100d95760606003193601126100d95760043567ffffffffffffffff8116908181036100d95760243567ffffffffffffffff81116100d9576102a1903690600401610c55565b919060443567ffffffffffffffff81116100d9576102c3903690600401610c55565b67ffffffffffffffff60029692965460081c16808311156106c4575060405195602087018097855f5b89811061069157505061032d8161037d969798999a037fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe08101835282610cea565b51902060405160208101917f57f3f2d6c8d62ac4141c6e6308f25328d192c1b3ee0e321c745462683362f4d38352866040830152606082015260608152610375608082610cea565b519020610d4c565b67ffffffffffffffff8411610640578360051b91604051946103a26020850187610cea565b85526020850180938201913683116100d957905b828210610679575050508351801515908161066d575b50156104a0575f5b5f5481101561042c5760019073ffffffffffffffffffffffffffffffffffffffff817f290decd9548b62a8d60345a988386fc84ba6bc95484008f6362f93160ef3e5630154165f52816020525f6040812055016103d4565b5090915f5b84518110156104fc5773ffffffffffffffffffffffffffffffffffffffff6104598287610f1d565b51161515806104c8575b156104a0578073ffffffffffffffffffffffffffffffffffffffff61048a60019388610f1d565b51165f528160205281811b60405f205501610431565b7f5e231fff000000000000000000000000000000000000000000000000000000005f5260045ffd5b5073ffffffffffffffffffffffffffffffffffffffff6104e88287610f1d565b51165f52600160205260405f205415610463565b5090929182519067ffffffffffffffff82116106405768010000000000000000821161064057815f54815f558082106105ff575b50505f80525f5b8281106105b557857ff68809c9e58d8f93e7e212a969d45f677af011615eac711c10647e51a436d8d46105b0878760ff8251167fffffffffffffffffffffffffffffffffffffffffffffff00000000000000000068ffffffffffffffff006002549360081b169216171760025560405191829182610c86565b0390a2005b600190602073ffffffffffffffffffffffffffffffffffffffff845116930192817f290decd9548b62a8d60345a988386fc84ba6bc95484008f6362f93160ef3e563015501610537565b035f5b81811061061157839150610530565b5f8482017f290decd9548b62a8d60345a988386fc84ba6bc95484008f6362f93160ef3e5630155600101610602565b7f4e487b71000000000000000000000000000000000000000000000000000000005f52604160045260245ffd5b602091501115856103cc565b6020809161068684610d2b565b8152019101906103b6565b909960208060019273ffffffffffffffffffffffffffffffffffffffff6106b78f610d2b565b168152019b0191016102ec565b827f16f6f56c000000000000000000000000000000000000000000000000000000005f5260045260245260445ffd5b346100d95760206003193601126100d95760043567ffffffffffffffff81116100d957610724903690600401610c55565b5f9173ffffffffffffffffffffffffffffffffffffffff7f000000000000000000000000000000000000000000000000000000000000000016927fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff41823603019163ffffffff42119263ffffffff7f000000000000000000000000000000000000000000000000000000000000000016917fffffffff000000000000000000000000000000000000000000000000000000004260e01b16935b86811015610258578060051b820135838112156100d9578201906107fe610f02565b67ffffffffffffffff61081084610cd5565b9116908167ffffffffffffffff61082686610cd5565b921603610ba55750506040820135917fffffffffffffffffffffffffffffffffffffffffffffffff000000000000000060035460401b167fffffffffffffffffffffffffffffffffffffffffffffffff000000000000000084161461088a82610cd5565b9015610b6f575061089a81610cd5565b9060208101916108a983610cd5565b9060608301359160808401359667ffffffffffffffff604051928160208501957f368a0fcb259bcdb503cfe15f5ba5cfb286b5b433cfde0343417dfb0ee04f1e66875216604085015216606083015260808201528260a08201528660c082015260c0815261091860e082610cea565b5190209260a08301357fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe1843603018112156100d95783019081359167ffffffffffffffff83116100d957602001908260051b360382136100d95761098a67ffffffffffffffff936109c5938f98610d4c565b7fffffffffffffffff0000000000000000000000000000000000000000000000006109b486610cd5565b60c01b168460401c17600355610cd5565b1692610b3e576020908c604051918383019586528b6040840152602483526109ee604484610cea565b5f60848c7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe0601f6040519a8b98899788957f82ecf2f600000000000000000000000000000000000000000000000000000000875260048701526024860152606060448601525180918160648701528686015e85858286010152011681010301925af1918215610b33575f92610ae0575b50604060019473ffffffffffffffffffffffffffffffffffffffff67ffffffffffffffff610acc7ff3bc4f24ab5bada85d7da334e207fbf4d018770b18a50b3e3bf5c25347d47bdc95610cd5565b16948351928352166020820152a2016107dc565b9091506020813d8211610b2b575b81610afb60209383610cea565b810103126100d957519273ffffffffffffffffffffffffffffffffffffffff841684036100d95792906040610a7e565b3d9150610aee565b6040513d5f823e3d90fd5b7f6dfcc650000000000000000000000000000000000000000000000000000000005f5260206004524260245260445ffd5b67ffffffffffffffff907f710d4eb9000000000000000000000000000000000000000000000000000000005f521660045260245ffd5b67ffffffffffffffff907f3e481fd3000000000000000000000000000000000000000000000000000000005f521660045260245260445ffd5b346100d9575f6003193601126100d957602060405173ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000168152f35b346100d9575f6003193601126100d95760209067ffffffffffffffff60025460081c168152f35b9181601f840112156100d95782359167ffffffffffffffff83116100d9576020808501948460051b0101116100d957565b60206040818301928281528451809452019201905f5b818110610ca95750505090565b825173ffffffffffffffffffffffffffffffffffffffff16845260209384019390920191600101610c9c565b3567ffffffffffffffff811681036100d95790565b90601f7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe0910116810190811067ffffffffffffffff82111761064057604052565b359073ffffffffffffffffffffffffffffffffffffffff821682036100d957565b604290604051907f190100000000000000000000000000000000000000000000000000000000000082527f00000000000000000000000000000000000000000000000000000000000000006002830152602282015220905f915f905f92600254907fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe18136030191607f8160011c16965b88871015610ecf578660051b830135848112156100d957830180359067ffffffffffffffff82116100d95760200181360381136100d95773ffffffffffffffffffffffffffffffffffffffff91610e339188610f5e565b5050165f52600160205260405f2054811916908115610ec45717947fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff8114610e975760010195878711610e8c576001905b019594610ddc565b505050505050505050565b7f4e487b71000000000000000000000000000000000000000000000000000000005f52601160045260245ffd5b959660019150610e84565b60ff82877fc83491b4000000000000000000000000000000000000000000000000000000005f526004521660245260445ffd5b600160035460c01c0167ffffffffffffffff8111610e975790565b8051821015610f315760209160051b010190565b7f4e487b71000000000000000000000000000000000000000000000000000000005f52603260045260245ffd5b9060418303610f8857610f819250602081013591604082359201355f1a90610f92565b9192909190565b50505f9160029190565b91907f7fffffffffffffffffffffffffffffff5d576e7357a4501ddfe92f46681b20a08411611016579160209360809260ff5f9560405194855216868401526040830152606082015282805260015afa15610b33575f5173ffffffffffffffffffffffffffffffffffffffff81161561100c57905f905f90565b505f906001905f90565b5050505f916003919056",
}

// RootRelay is an auto generated Go binding around an Ethereum contract.
type RootRelay struct {
	abi abi.ABI
}

// GetABI returns the ABI associated with this contract binding.
func (c *RootRelay) GetABI() abi.ABI {
	return c.abi
}

// NewRootRelay creates a new instance of RootRelay.
func NewRootRelay() *RootRelay {
	parsed, err := RootRelayMetaData.ParseABI()
	if err != nil {
		panic(errors.New("invalid ABI: " + err.Error()))
	}
	return &RootRelay{abi: *parsed}
}

// Instance creates a wrapper for a deployed contract instance at the given address.
// Use this to create the instance object passed to abigen v2 library functions Call, Transact, etc.
func (c *RootRelay) Instance(backend bind.ContractBackend, addr common.Address) *bind.BoundContract {
	return bind.NewBoundContract(addr, c.abi, backend, backend, backend)
}

// PackConstructor is the Go binding used to pack the parameters required for
// contract deployment.
//
// Solidity: constructor(uint64 l2ChainId, bytes32 genesisHash_, bytes32 genesisRoot, uint64 version, address[] signers, address portal_) returns()
func (rootRelay *RootRelay) PackConstructor(l2ChainId uint64, genesisHash_ [32]byte, genesisRoot [32]byte, version uint64, signers []common.Address, portal_ common.Address) []byte {
	enc, err := rootRelay.abi.Pack("", l2ChainId, genesisHash_, genesisRoot, version, signers, portal_)
	if err != nil {
		panic(err)
	}
	return enc
}

// PackChangeSigners is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x650fdc9e.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function changeSigners(uint64 version, address[] signers, bytes[] signatures) returns()
func (rootRelay *RootRelay) PackChangeSigners(version uint64, signers []common.Address, signatures [][]byte) []byte {
	enc, err := rootRelay.abi.Pack("changeSigners", version, signers, signatures)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackChangeSigners is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x650fdc9e.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function changeSigners(uint64 version, address[] signers, bytes[] signatures) returns()
func (rootRelay *RootRelay) TryPackChangeSigners(version uint64, signers []common.Address, signatures [][]byte) ([]byte, error) {
	return rootRelay.abi.Pack("changeSigners", version, signers, signatures)
}

// PackDisputeGameFactory is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf2b4e617.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function disputeGameFactory() view returns(address)
func (rootRelay *RootRelay) PackDisputeGameFactory() []byte {
	enc, err := rootRelay.abi.Pack("disputeGameFactory")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDisputeGameFactory is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf2b4e617.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function disputeGameFactory() view returns(address)
func (rootRelay *RootRelay) TryPackDisputeGameFactory() ([]byte, error) {
	return rootRelay.abi.Pack("disputeGameFactory")
}

// UnpackDisputeGameFactory is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xf2b4e617.
//
// Solidity: function disputeGameFactory() view returns(address)
func (rootRelay *RootRelay) UnpackDisputeGameFactory(data []byte) (common.Address, error) {
	out, err := rootRelay.abi.Unpack("disputeGameFactory", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackGameType is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbbdc02db.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function gameType() view returns(uint32)
func (rootRelay *RootRelay) PackGameType() []byte {
	enc, err := rootRelay.abi.Pack("gameType")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGameType is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbbdc02db.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function gameType() view returns(uint32)
func (rootRelay *RootRelay) TryPackGameType() ([]byte, error) {
	return rootRelay.abi.Pack("gameType")
}

// UnpackGameType is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xbbdc02db.
//
// Solidity: function gameType() view returns(uint32)
func (rootRelay *RootRelay) UnpackGameType(data []byte) (uint32, error) {
	out, err := rootRelay.abi.Unpack("gameType", data)
	if err != nil {
		return *new(uint32), err
	}
	out0 := *abi.ConvertType(out[0], new(uint32)).(*uint32)
	return out0, nil
}

// PackGenesisHash is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x94391a6d.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function genesisHash() view returns(bytes32)
func (rootRelay *RootRelay) PackGenesisHash() []byte {
	enc, err := rootRelay.abi.Pack("genesisHash")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGenesisHash is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x94391a6d.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function genesisHash() view returns(bytes32)
func (rootRelay *RootRelay) TryPackGenesisHash() ([]byte, error) {
	return rootRelay.abi.Pack("genesisHash")
}

// UnpackGenesisHash is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x94391a6d.
//
// Solidity: function genesisHash() view returns(bytes32)
func (rootRelay *RootRelay) UnpackGenesisHash(data []byte) ([32]byte, error) {
	out, err := rootRelay.abi.Unpack("genesisHash", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackGetSigners is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x94cf795e.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getSigners() view returns(address[])
func (rootRelay *RootRelay) PackGetSigners() []byte {
	enc, err := rootRelay.abi.Pack("getSigners")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetSigners is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x94cf795e.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getSigners() view returns(address[])
func (rootRelay *RootRelay) TryPackGetSigners() ([]byte, error) {
	return rootRelay.abi.Pack("getSigners")
}

// UnpackGetSigners is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x94cf795e.
//
// Solidity: function getSigners() view returns(address[])
func (rootRelay *RootRelay) UnpackGetSigners(data []byte) ([]common.Address, error) {
	out, err := rootRelay.abi.Unpack("getSigners", data)
	if err != nil {
		return *new([]common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new([]common.Address)).(*[]common.Address)
	return out0, nil
}

// PackNextEpoch is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xaea0e78b.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function nextEpoch() view returns(uint64)
func (rootRelay *RootRelay) PackNextEpoch() []byte {
	enc, err := rootRelay.abi.Pack("nextEpoch")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackNextEpoch is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xaea0e78b.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function nextEpoch() view returns(uint64)
func (rootRelay *RootRelay) TryPackNextEpoch() ([]byte, error) {
	return rootRelay.abi.Pack("nextEpoch")
}

// UnpackNextEpoch is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xaea0e78b.
//
// Solidity: function nextEpoch() view returns(uint64)
func (rootRelay *RootRelay) UnpackNextEpoch(data []byte) (uint64, error) {
	out, err := rootRelay.abi.Unpack("nextEpoch", data)
	if err != nil {
		return *new(uint64), err
	}
	out0 := *abi.ConvertType(out[0], new(uint64)).(*uint64)
	return out0, nil
}

// PackPortal is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x6425666b.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function portal() view returns(address)
func (rootRelay *RootRelay) PackPortal() []byte {
	enc, err := rootRelay.abi.Pack("portal")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPortal is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x6425666b.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function portal() view returns(address)
func (rootRelay *RootRelay) TryPackPortal() ([]byte, error) {
	return rootRelay.abi.Pack("portal")
}

// UnpackPortal is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x6425666b.
//
// Solidity: function portal() view returns(address)
func (rootRelay *RootRelay) UnpackPortal(data []byte) (common.Address, error) {
	out, err := rootRelay.abi.Unpack("portal", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackRelayTransitions is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x64c4d1dd.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function relayTransitions((uint64,uint64,bytes32,bytes32,bytes32,bytes[])[] transitions) returns()
func (rootRelay *RootRelay) PackRelayTransitions(transitions []RootChainTransition) []byte {
	enc, err := rootRelay.abi.Pack("relayTransitions", transitions)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRelayTransitions is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x64c4d1dd.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function relayTransitions((uint64,uint64,bytes32,bytes32,bytes32,bytes[])[] transitions) returns()
func (rootRelay *RootRelay) TryPackRelayTransitions(transitions []RootChainTransition) ([]byte, error) {
	return rootRelay.abi.Pack("relayTransitions", transitions)
}

// PackSignerVersion is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x47f7b011.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function signerVersion() view returns(uint64)
func (rootRelay *RootRelay) PackSignerVersion() []byte {
	enc, err := rootRelay.abi.Pack("signerVersion")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSignerVersion is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x47f7b011.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function signerVersion() view returns(uint64)
func (rootRelay *RootRelay) TryPackSignerVersion() ([]byte, error) {
	return rootRelay.abi.Pack("signerVersion")
}

// UnpackSignerVersion is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x47f7b011.
//
// Solidity: function signerVersion() view returns(uint64)
func (rootRelay *RootRelay) UnpackSignerVersion(data []byte) (uint64, error) {
	out, err := rootRelay.abi.Unpack("signerVersion", data)
	if err != nil {
		return *new(uint64), err
	}
	out0 := *abi.ConvertType(out[0], new(uint64)).(*uint64)
	return out0, nil
}

// PackVerifyCertificate is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7678af62.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function verifyCertificate(bytes32 structHash, bytes[] signatures) view returns()
func (rootRelay *RootRelay) PackVerifyCertificate(structHash [32]byte, signatures [][]byte) []byte {
	enc, err := rootRelay.abi.Pack("verifyCertificate", structHash, signatures)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackVerifyCertificate is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7678af62.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function verifyCertificate(bytes32 structHash, bytes[] signatures) view returns()
func (rootRelay *RootRelay) TryPackVerifyCertificate(structHash [32]byte, signatures [][]byte) ([]byte, error) {
	return rootRelay.abi.Pack("verifyCertificate", structHash, signatures)
}

// RootRelayRootRelayed represents a RootRelayed event raised by the RootRelay contract.
type RootRelayRootRelayed struct {
	Epoch   uint64
	ClaimId [32]byte
	Game    common.Address
	Raw     *types.Log // Blockchain specific contextual infos
}

const RootRelayRootRelayedEventName = "RootRelayed"

// ContractEventName returns the user-defined event name.
func (RootRelayRootRelayed) ContractEventName() string {
	return RootRelayRootRelayedEventName
}

// UnpackRootRelayedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event RootRelayed(uint64 indexed epoch, bytes32 claimId, address game)
func (rootRelay *RootRelay) UnpackRootRelayedEvent(log *types.Log) (*RootRelayRootRelayed, error) {
	event := "RootRelayed"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != rootRelay.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(RootRelayRootRelayed)
	if len(log.Data) > 0 {
		if err := rootRelay.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range rootRelay.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// RootRelaySignersChanged represents a SignersChanged event raised by the RootRelay contract.
type RootRelaySignersChanged struct {
	Version uint64
	Signers []common.Address
	Raw     *types.Log // Blockchain specific contextual infos
}

const RootRelaySignersChangedEventName = "SignersChanged"

// ContractEventName returns the user-defined event name.
func (RootRelaySignersChanged) ContractEventName() string {
	return RootRelaySignersChangedEventName
}

// UnpackSignersChangedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event SignersChanged(uint64 indexed version, address[] signers)
func (rootRelay *RootRelay) UnpackSignersChangedEvent(log *types.Log) (*RootRelaySignersChanged, error) {
	event := "SignersChanged"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != rootRelay.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(RootRelaySignersChanged)
	if len(log.Data) > 0 {
		if err := rootRelay.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range rootRelay.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// UnpackError attempts to decode the provided error data using user-defined
// error definitions.
func (rootRelay *RootRelay) UnpackError(raw []byte) (any, error) {
	if bytes.Equal(raw[:4], rootRelay.abi.Errors["InvalidCertificate"].ID.Bytes()[:4]) {
		return rootRelay.UnpackInvalidCertificateError(raw[4:])
	}
	if bytes.Equal(raw[:4], rootRelay.abi.Errors["InvalidSigners"].ID.Bytes()[:4]) {
		return rootRelay.UnpackInvalidSignersError(raw[4:])
	}
	if bytes.Equal(raw[:4], rootRelay.abi.Errors["SafeCastOverflowedUintDowncast"].ID.Bytes()[:4]) {
		return rootRelay.UnpackSafeCastOverflowedUintDowncastError(raw[4:])
	}
	if bytes.Equal(raw[:4], rootRelay.abi.Errors["StaleSignerVersion"].ID.Bytes()[:4]) {
		return rootRelay.UnpackStaleSignerVersionError(raw[4:])
	}
	if bytes.Equal(raw[:4], rootRelay.abi.Errors["UnexpectedEpoch"].ID.Bytes()[:4]) {
		return rootRelay.UnpackUnexpectedEpochError(raw[4:])
	}
	if bytes.Equal(raw[:4], rootRelay.abi.Errors["UnexpectedParentRoot"].ID.Bytes()[:4]) {
		return rootRelay.UnpackUnexpectedParentRootError(raw[4:])
	}
	return nil, errors.New("Unknown error")
}

// RootRelayInvalidCertificate represents a InvalidCertificate error raised by the RootRelay contract.
type RootRelayInvalidCertificate struct {
	ValidSignatureCount *big.Int
	SignerCount         *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error InvalidCertificate(uint256 validSignatureCount, uint256 signerCount)
func RootRelayInvalidCertificateErrorID() common.Hash {
	return common.HexToHash("0xc83491b4988efe628d6efefac9ee3c600dc012c6f957234138d1a3ce4c4eb0bd")
}

// UnpackInvalidCertificateError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error InvalidCertificate(uint256 validSignatureCount, uint256 signerCount)
func (rootRelay *RootRelay) UnpackInvalidCertificateError(raw []byte) (*RootRelayInvalidCertificate, error) {
	out := new(RootRelayInvalidCertificate)
	if err := rootRelay.abi.UnpackIntoInterface(out, "InvalidCertificate", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// RootRelayInvalidSigners represents a InvalidSigners error raised by the RootRelay contract.
type RootRelayInvalidSigners struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error InvalidSigners()
func RootRelayInvalidSignersErrorID() common.Hash {
	return common.HexToHash("0x5e231fffd43079c9be4a60821c6e697279d13e1500bbda2bf7e5bf988d44b276")
}

// UnpackInvalidSignersError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error InvalidSigners()
func (rootRelay *RootRelay) UnpackInvalidSignersError(raw []byte) (*RootRelayInvalidSigners, error) {
	out := new(RootRelayInvalidSigners)
	if err := rootRelay.abi.UnpackIntoInterface(out, "InvalidSigners", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// RootRelaySafeCastOverflowedUintDowncast represents a SafeCastOverflowedUintDowncast error raised by the RootRelay contract.
type RootRelaySafeCastOverflowedUintDowncast struct {
	Bits  uint8
	Value *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error SafeCastOverflowedUintDowncast(uint8 bits, uint256 value)
func RootRelaySafeCastOverflowedUintDowncastErrorID() common.Hash {
	return common.HexToHash("0x6dfcc6503a32754ce7a89698e18201fc5294fd4aad43edefee786f88423b1a12")
}

// UnpackSafeCastOverflowedUintDowncastError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error SafeCastOverflowedUintDowncast(uint8 bits, uint256 value)
func (rootRelay *RootRelay) UnpackSafeCastOverflowedUintDowncastError(raw []byte) (*RootRelaySafeCastOverflowedUintDowncast, error) {
	out := new(RootRelaySafeCastOverflowedUintDowncast)
	if err := rootRelay.abi.UnpackIntoInterface(out, "SafeCastOverflowedUintDowncast", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// RootRelayStaleSignerVersion represents a StaleSignerVersion error raised by the RootRelay contract.
type RootRelayStaleSignerVersion struct {
	Version        uint64
	CurrentVersion uint64
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error StaleSignerVersion(uint64 version, uint64 currentVersion)
func RootRelayStaleSignerVersionErrorID() common.Hash {
	return common.HexToHash("0x16f6f56ca1bc1c9cd595c7034295c07472bf9033a05be5b5023d6dbf6b97a3b3")
}

// UnpackStaleSignerVersionError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error StaleSignerVersion(uint64 version, uint64 currentVersion)
func (rootRelay *RootRelay) UnpackStaleSignerVersionError(raw []byte) (*RootRelayStaleSignerVersion, error) {
	out := new(RootRelayStaleSignerVersion)
	if err := rootRelay.abi.UnpackIntoInterface(out, "StaleSignerVersion", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// RootRelayUnexpectedEpoch represents a UnexpectedEpoch error raised by the RootRelay contract.
type RootRelayUnexpectedEpoch struct {
	Epoch         uint64
	ExpectedEpoch uint64
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error UnexpectedEpoch(uint64 epoch, uint64 expectedEpoch)
func RootRelayUnexpectedEpochErrorID() common.Hash {
	return common.HexToHash("0x3e481fd340804db7457b2d0e18cf2de1f9db349866f5e54b2f0b60e097708c52")
}

// UnpackUnexpectedEpochError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error UnexpectedEpoch(uint64 epoch, uint64 expectedEpoch)
func (rootRelay *RootRelay) UnpackUnexpectedEpochError(raw []byte) (*RootRelayUnexpectedEpoch, error) {
	out := new(RootRelayUnexpectedEpoch)
	if err := rootRelay.abi.UnpackIntoInterface(out, "UnexpectedEpoch", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// RootRelayUnexpectedParentRoot represents a UnexpectedParentRoot error raised by the RootRelay contract.
type RootRelayUnexpectedParentRoot struct {
	Epoch uint64
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error UnexpectedParentRoot(uint64 epoch)
func RootRelayUnexpectedParentRootErrorID() common.Hash {
	return common.HexToHash("0x710d4eb9d73649e0a2a125255d2b472b299066b0bf5f646fcda9e716b5e8b17c")
}

// UnpackUnexpectedParentRootError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error UnexpectedParentRoot(uint64 epoch)
func (rootRelay *RootRelay) UnpackUnexpectedParentRootError(raw []byte) (*RootRelayUnexpectedParentRoot, error) {
	out := new(RootRelayUnexpectedParentRoot)
	if err := rootRelay.abi.UnpackIntoInterface(out, "UnexpectedParentRoot", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// SuccessorRelayMetaData contains all meta data concerning the SuccessorRelay contract.
var SuccessorRelayMetaData = bind.MetaData{
	ABI: "[{\"inputs\":[{\"internalType\":\"contractSignerSet\",\"name\":\"signerSet\",\"type\":\"address\"},{\"internalType\":\"contractRootChain\",\"name\":\"predecessor\",\"type\":\"address\"},{\"internalType\":\"uint64\",\"name\":\"blocksPerEpoch\",\"type\":\"uint64\"}],\"stateMutability\":\"nonpayable\",\"type\":\"constructor\"},{\"inputs\":[],\"name\":\"FactoryNotReplaced\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"bits\",\"type\":\"uint8\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"SafeCastOverflowedUintDowncast\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"expectedEpoch\",\"type\":\"uint64\"}],\"name\":\"UnexpectedEpoch\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"}],\"name\":\"UnexpectedParentRoot\",\"type\":\"error\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"bytes32\",\"name\":\"claimId\",\"type\":\"bytes32\"},{\"indexed\":false,\"internalType\":\"address\",\"name\":\"game\",\"type\":\"address\"}],\"name\":\"RootRelayed\",\"type\":\"event\"},{\"inputs\":[],\"name\":\"disputeGameFactory\",\"outputs\":[{\"internalType\":\"contractIDisputeGameFactory\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"gameType\",\"outputs\":[{\"internalType\":\"uint32\",\"name\":\"\",\"type\":\"uint32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"getLastRootHolder\",\"outputs\":[{\"internalType\":\"contractRootChain\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"nextEpoch\",\"outputs\":[{\"internalType\":\"uint64\",\"name\":\"\",\"type\":\"uint64\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"portal\",\"outputs\":[{\"internalType\":\"contractIOptimismPortal\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"l2BlockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"parentRoot\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"root\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"claimId\",\"type\":\"bytes32\"},{\"internalType\":\"bytes[]\",\"name\":\"signatures\",\"type\":\"bytes[]\"}],\"internalType\":\"structRootChain.Transition[]\",\"name\":\"transitions\",\"type\":\"tuple[]\"}],\"name\":\"relayTransitions\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"replacedRelay\",\"outputs\":[{\"internalType\":\"contractSignerSet\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"}]",
	ID:  "f82e6048421488c8c4242b8ec48a12fd73",
	Bin: "0x6101408060405234610231576060816114a98038038091610020828561033b565b8339810103126102315780516001600160a01b038116919082810361023157604061004d60208401610372565b920151916001600160401b038316830361023157604051636425666b60e01b81526001600160a01b0382169490602081600481895afa90811561027b575f916102f6575b506020600492604051938480926394391a6d60e01b82525afa91821561027b575f926102c1575b50608081905260405163f2b4e61760e01b81529190602090839060049082906001600160a01b03165afa91821561027b575f9261029a575b50633fffffff908260a05260e01c1663400000000163ffffffff81116102865760c0525f80546001600160c01b031916905560405163f2b4e61760e01b8152602081600481895afa90811561027b575f9161024c575b506001600160a01b0391821691161461023d5760049260209260e05261012052926040519283809263e93e650760e01b82525afa5f91816101fd575b506101f5575b506101005260405161110390816103a6823960805181610826015260a0518181816095015261024d015260c05181818161013c01526102d6015260e0518181816101b801526102ac01526101005181818160da0152818161095e0152610a8501526101205181610b200152f35b90505f610188565b9091506020813d602011610235575b816102196020938361033b565b810103126102315761022a90610372565b905f610182565b5f80fd5b3d915061020c565b634ba13fd360e01b5f5260045ffd5b61026e915060203d602011610274575b610266818361033b565b810190610386565b5f610146565b503d61025c565b6040513d5f823e3d90fd5b634e487b7160e01b5f52601160045260245ffd5b633fffffff9192506102ba9060203d60201161027457610266818361033b565b91906100f0565b91506020823d6020116102ee575b816102dc6020938361033b565b810103126102315790519060206100b8565b3d91506102cf565b90506020813d602011610333575b816103116020938361033b565b810103126102315751906001600160a01b038216820361023157906020610091565b3d9150610304565b601f909101601f19168101906001600160401b0382119082101761035e57604052565b634e487b7160e01b5f52604160045260245ffd5b51906001600160a01b038216820361023157565b9081602091031261023157516001600160a01b0381168103610231579056fe6101008060405260033611610012575f80fd5b5f3560e01c9081636425666b146107fc5750806364c4d1dd146101dc57806381e618a61461018c578063aea0e78b14610160578063bbdc02db14610120578063e93e6507146100bd5763f2b4e61714610069575f80fd5b346100b9575f6003193601126100b957602060405173ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000168152f35b5f80fd5b346100b9575f6003193601126100b9575f5460c01c6101185760207f00000000000000000000000000000000000000000000000000000000000000005b73ffffffffffffffffffffffffffffffffffffffff60405191168152f35b6020306100fa565b346100b9575f6003193601126100b957602060405163ffffffff7f0000000000000000000000000000000000000000000000000000000000000000168152f35b346100b9575f6003193601126100b957602061017a610910565b67ffffffffffffffff60405191168152f35b346100b9575f6003193601126100b957602060405173ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000168152f35b346100b95760206003193601126100b95760043567ffffffffffffffff81116100b957366023820112156100b957806004013560c05267ffffffffffffffff60c051116100b95736602460c05160051b830101116100b9575f9073ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000166080527fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff1d8136030173ffffffffffffffffffffffffffffffffffffffff7f00000000000000000000000000000000000000000000000000000000000000001660e05263ffffffff7f000000000000000000000000000000000000000000000000000000000000000016927fffffffff000000000000000000000000000000000000000000000000000000004260e01b1660a0525b60c0518110156107fa5760248160051b84010135828112156100b9578301906024820161034c610910565b67ffffffffffffffff61035e8361084a565b9116908167ffffffffffffffff6103748561084a565b9216036107c157505061038681610a63565b61038f8261084a565b901561078b575061039f8161084a565b9060448401936103ae8561084a565b9460848201359360a48301359667ffffffffffffffff604051918160208401947f368a0fcb259bcdb503cfe15f5ba5cfb286b5b433cfde0343417dfb0ee04f1e668652166040840152166060820152606484013560808201528560a08201528760c082015260c0815261042260e0826108a8565b5190209160c48101357fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffbd36839003018112156100b9570160240180359067ffffffffffffffff82116100b95760208101918060051b9081360384136100b95760e0513b156100b95794919085916040519687947f7678af6200000000000000000000000000000000000000000000000000000000865260448601906004870152604060248701525260648085019285010194925f917fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffc181360301905b8284106106fb57505050505050805f92038160e0515afa9081156106af5767ffffffffffffffff9261056a926106eb575b507fffffffffffffffff00000000000000000000000000000000000000000000000061055a8561084a565b60c01b168560401c175f5561084a565b169163ffffffff42116106ba576105e492602091604051918383015260a05160408301526024825261059d6044836108a8565b60405194859283927f82ecf2f60000000000000000000000000000000000000000000000000000000084528c600485015260248401526060604484015260648301906108cb565b03815f6080515af19182156106af575f9261065c575b50604060019473ffffffffffffffffffffffffffffffffffffffff67ffffffffffffffff6106487ff3bc4f24ab5bada85d7da334e207fbf4d018770b18a50b3e3bf5c25347d47bdc9561084a565b16948351928352166020820152a201610321565b9091506020813d82116106a7575b81610677602093836108a8565b810103126100b957519273ffffffffffffffffffffffffffffffffffffffff841684036100b957929060406105fa565b3d915061066a565b6040513d5f823e3d90fd5b7f6dfcc650000000000000000000000000000000000000000000000000000000005f5260206004524260245260445ffd5b5f6106f5916108a8565b8a61052f565b9193957fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff9c908892949698030186528635838112156100b9578201906040602083013592019167ffffffffffffffff81116100b95780360383136100b957602082601f19601f8480600198869897879852868601375f858286010152011601019801960194019188959493916104fe565b67ffffffffffffffff907f710d4eb9000000000000000000000000000000000000000000000000000000005f521660045260245ffd5b67ffffffffffffffff907f3e481fd3000000000000000000000000000000000000000000000000000000005f521660045260245260445ffd5b005b346100b9575f6003193601126100b95760209073ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000168152f35b3567ffffffffffffffff811681036100b95790565b60c0810190811067ffffffffffffffff82111761087b57604052565b7f4e487b71000000000000000000000000000000000000000000000000000000005f52604160045260245ffd5b90601f601f19910116810190811067ffffffffffffffff82111761087b57604052565b90601f19601f602080948051918291828752018686015e5f8582860101520116010190565b908160209103126100b9575167ffffffffffffffff811681036100b95790565b5f5460c01c80610a3757506040517faea0e78b00000000000000000000000000000000000000000000000000000000815260208160048173ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000165afa80156106af5767ffffffffffffffff915f91610a08575b5016600181036109a75750600190565b7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff0167ffffffffffffffff81116109db5790565b7f4e487b71000000000000000000000000000000000000000000000000000000005f52601160045260245ffd5b610a2a915060203d602011610a30575b610a2281836108a8565b8101906108f0565b5f610997565b503d610a18565b610a4090610a43565b90565b67ffffffffffffffff60019116019067ffffffffffffffff82116109db57565b5f548060c01c611099575073ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000166040517faea0e78b000000000000000000000000000000000000000000000000000000008152602081600481855afa9081156106af5760019167ffffffffffffffff915f9161107a575b501614610e4157610b07610b028361084a565b610a43565b90610b146020840161084a565b67ffffffffffffffff807f00000000000000000000000000000000000000000000000000000000000000001691160167ffffffffffffffff81116109db57604092835191610b6285846108a8565b60018352601f1985015f5b818110610e07575050606060209667ffffffffffffffff875193610b918a866108a8565b5f855281895196610ba18861085f565b16865216888501520135858301525f60608301525f608083015260a0820152610bc9826110c9565b52610bd3816110c9565b508251848101917f64c4d1dd00000000000000000000000000000000000000000000000000000000835260448201866024840152815180915260648301908760648260051b8601019301915f905b828210610d0657505050509181610c445f9593869503601f1981018352826108a8565b51915afa3d15610cfd573d9167ffffffffffffffff831161087b575191610c7484601f19601f84011601846108a8565b82523d5f8484013e5b159182610c8957505090565b7fc83491b4000000000000000000000000000000000000000000000000000000009250907fffffffff000000000000000000000000000000000000000000000000000000009181519101518281169160048110610ce8575b5050161490565b839250829060040360031b1b16165f80610ce1565b60609150610c7d565b90919293807fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff9c878c930301835285519060a060c082019267ffffffffffffffff815116835267ffffffffffffffff8582015116858401528c8101518d840152606081015160608401526080810151608084015201519160c060a0830152825180915260e08201908460e08260051b8501019401925f5b828110610dbb5750505050509080600192960192019201909291610c21565b91939580610df5877fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff2085600196989a0301895289516108cb565b970195019101918e9594939192610d9c565b6020908751610e158161085f565b5f81525f838201525f898201525f60608201525f6080820152606060a082015282828801015201610b6d565b610e4d6020830161084a565b90604091825190610e5e84836108a8565b60018252601f1984015f5b81811061104057505060209484805191610e8388846108a8565b5f835267ffffffffffffffff825194610e9b8661085f565b6001865216888501520135858301525f60608301525f608083015260a0820152610ec4826110c9565b52610ece816110c9565b508251848101917f64c4d1dd00000000000000000000000000000000000000000000000000000000835260448201866024840152815180915260648301908760648260051b8601019301915f905b828210610f3f57505050509181610c445f9593869503601f1981018352826108a8565b90919293807fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff9c878c930301835285519060a060c082019267ffffffffffffffff815116835267ffffffffffffffff8582015116858401528c8101518d840152606081015160608401526080810151608084015201519160c060a0830152825180915260e08201908460e08260051b8501019401925f5b828110610ff45750505050509080600192960192019201909291610f1c565b9193958061102e877fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff2085600196989a0301895289516108cb565b970195019101918e9594939192610fd5565b602090865161104e8161085f565b5f81525f838201525f888201525f60608201525f6080820152606060a082015282828701015201610e69565b611093915060203d602011610a3057610a2281836108a8565b5f610aef565b60407fffffffffffffffffffffffffffffffffffffffffffffffff00000000000000008092821b16920135161490565b8051156110d65760200190565b7f4e487b71000000000000000000000000000000000000000000000000000000005f52603260045260245ffd",
}

// SuccessorRelay is an auto generated Go binding around an Ethereum contract.
type SuccessorRelay struct {
	abi abi.ABI
}

// GetABI returns the ABI associated with this contract binding.
func (c *SuccessorRelay) GetABI() abi.ABI {
	return c.abi
}

// NewSuccessorRelay creates a new instance of SuccessorRelay.
func NewSuccessorRelay() *SuccessorRelay {
	parsed, err := SuccessorRelayMetaData.ParseABI()
	if err != nil {
		panic(errors.New("invalid ABI: " + err.Error()))
	}
	return &SuccessorRelay{abi: *parsed}
}

// Instance creates a wrapper for a deployed contract instance at the given address.
// Use this to create the instance object passed to abigen v2 library functions Call, Transact, etc.
func (c *SuccessorRelay) Instance(backend bind.ContractBackend, addr common.Address) *bind.BoundContract {
	return bind.NewBoundContract(addr, c.abi, backend, backend, backend)
}

// PackConstructor is the Go binding used to pack the parameters required for
// contract deployment.
//
// Solidity: constructor(address signerSet, address predecessor, uint64 blocksPerEpoch) returns()
func (successorRelay *SuccessorRelay) PackConstructor(signerSet common.Address, predecessor common.Address, blocksPerEpoch uint64) []byte {
	enc, err := successorRelay.abi.Pack("", signerSet, predecessor, blocksPerEpoch)
	if err != nil {
		panic(err)
	}
	return enc
}

// PackDisputeGameFactory is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf2b4e617.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function disputeGameFactory() view returns(address)
func (successorRelay *SuccessorRelay) PackDisputeGameFactory() []byte {
	enc, err := successorRelay.abi.Pack("disputeGameFactory")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDisputeGameFactory is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf2b4e617.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function disputeGameFactory() view returns(address)
func (successorRelay *SuccessorRelay) TryPackDisputeGameFactory() ([]byte, error) {
	return successorRelay.abi.Pack("disputeGameFactory")
}

// UnpackDisputeGameFactory is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xf2b4e617.
//
// Solidity: function disputeGameFactory() view returns(address)
func (successorRelay *SuccessorRelay) UnpackDisputeGameFactory(data []byte) (common.Address, error) {
	out, err := successorRelay.abi.Unpack("disputeGameFactory", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackGameType is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbbdc02db.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function gameType() view returns(uint32)
func (successorRelay *SuccessorRelay) PackGameType() []byte {
	enc, err := successorRelay.abi.Pack("gameType")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGameType is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbbdc02db.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function gameType() view returns(uint32)
func (successorRelay *SuccessorRelay) TryPackGameType() ([]byte, error) {
	return successorRelay.abi.Pack("gameType")
}

// UnpackGameType is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xbbdc02db.
//
// Solidity: function gameType() view returns(uint32)
func (successorRelay *SuccessorRelay) UnpackGameType(data []byte) (uint32, error) {
	out, err := successorRelay.abi.Unpack("gameType", data)
	if err != nil {
		return *new(uint32), err
	}
	out0 := *abi.ConvertType(out[0], new(uint32)).(*uint32)
	return out0, nil
}

// PackGetLastRootHolder is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe93e6507.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function getLastRootHolder() view returns(address)
func (successorRelay *SuccessorRelay) PackGetLastRootHolder() []byte {
	enc, err := successorRelay.abi.Pack("getLastRootHolder")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGetLastRootHolder is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe93e6507.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function getLastRootHolder() view returns(address)
func (successorRelay *SuccessorRelay) TryPackGetLastRootHolder() ([]byte, error) {
	return successorRelay.abi.Pack("getLastRootHolder")
}

// UnpackGetLastRootHolder is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xe93e6507.
//
// Solidity: function getLastRootHolder() view returns(address)
func (successorRelay *SuccessorRelay) UnpackGetLastRootHolder(data []byte) (common.Address, error) {
	out, err := successorRelay.abi.Unpack("getLastRootHolder", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackNextEpoch is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xaea0e78b.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function nextEpoch() view returns(uint64)
func (successorRelay *SuccessorRelay) PackNextEpoch() []byte {
	enc, err := successorRelay.abi.Pack("nextEpoch")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackNextEpoch is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xaea0e78b.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function nextEpoch() view returns(uint64)
func (successorRelay *SuccessorRelay) TryPackNextEpoch() ([]byte, error) {
	return successorRelay.abi.Pack("nextEpoch")
}

// UnpackNextEpoch is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xaea0e78b.
//
// Solidity: function nextEpoch() view returns(uint64)
func (successorRelay *SuccessorRelay) UnpackNextEpoch(data []byte) (uint64, error) {
	out, err := successorRelay.abi.Unpack("nextEpoch", data)
	if err != nil {
		return *new(uint64), err
	}
	out0 := *abi.ConvertType(out[0], new(uint64)).(*uint64)
	return out0, nil
}

// PackPortal is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x6425666b.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function portal() view returns(address)
func (successorRelay *SuccessorRelay) PackPortal() []byte {
	enc, err := successorRelay.abi.Pack("portal")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPortal is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x6425666b.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function portal() view returns(address)
func (successorRelay *SuccessorRelay) TryPackPortal() ([]byte, error) {
	return successorRelay.abi.Pack("portal")
}

// UnpackPortal is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x6425666b.
//
// Solidity: function portal() view returns(address)
func (successorRelay *SuccessorRelay) UnpackPortal(data []byte) (common.Address, error) {
	out, err := successorRelay.abi.Unpack("portal", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackRelayTransitions is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x64c4d1dd.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function relayTransitions((uint64,uint64,bytes32,bytes32,bytes32,bytes[])[] transitions) returns()
func (successorRelay *SuccessorRelay) PackRelayTransitions(transitions []RootChainTransition) []byte {
	enc, err := successorRelay.abi.Pack("relayTransitions", transitions)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRelayTransitions is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x64c4d1dd.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function relayTransitions((uint64,uint64,bytes32,bytes32,bytes32,bytes[])[] transitions) returns()
func (successorRelay *SuccessorRelay) TryPackRelayTransitions(transitions []RootChainTransition) ([]byte, error) {
	return successorRelay.abi.Pack("relayTransitions", transitions)
}

// PackReplacedRelay is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x81e618a6.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function replacedRelay() view returns(address)
func (successorRelay *SuccessorRelay) PackReplacedRelay() []byte {
	enc, err := successorRelay.abi.Pack("replacedRelay")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackReplacedRelay is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x81e618a6.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function replacedRelay() view returns(address)
func (successorRelay *SuccessorRelay) TryPackReplacedRelay() ([]byte, error) {
	return successorRelay.abi.Pack("replacedRelay")
}

// UnpackReplacedRelay is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x81e618a6.
//
// Solidity: function replacedRelay() view returns(address)
func (successorRelay *SuccessorRelay) UnpackReplacedRelay(data []byte) (common.Address, error) {
	out, err := successorRelay.abi.Unpack("replacedRelay", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// SuccessorRelayRootRelayed represents a RootRelayed event raised by the SuccessorRelay contract.
type SuccessorRelayRootRelayed struct {
	Epoch   uint64
	ClaimId [32]byte
	Game    common.Address
	Raw     *types.Log // Blockchain specific contextual infos
}

const SuccessorRelayRootRelayedEventName = "RootRelayed"

// ContractEventName returns the user-defined event name.
func (SuccessorRelayRootRelayed) ContractEventName() string {
	return SuccessorRelayRootRelayedEventName
}

// UnpackRootRelayedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event RootRelayed(uint64 indexed epoch, bytes32 claimId, address game)
func (successorRelay *SuccessorRelay) UnpackRootRelayedEvent(log *types.Log) (*SuccessorRelayRootRelayed, error) {
	event := "RootRelayed"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != successorRelay.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(SuccessorRelayRootRelayed)
	if len(log.Data) > 0 {
		if err := successorRelay.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range successorRelay.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// UnpackError attempts to decode the provided error data using user-defined
// error definitions.
func (successorRelay *SuccessorRelay) UnpackError(raw []byte) (any, error) {
	if bytes.Equal(raw[:4], successorRelay.abi.Errors["FactoryNotReplaced"].ID.Bytes()[:4]) {
		return successorRelay.UnpackFactoryNotReplacedError(raw[4:])
	}
	if bytes.Equal(raw[:4], successorRelay.abi.Errors["SafeCastOverflowedUintDowncast"].ID.Bytes()[:4]) {
		return successorRelay.UnpackSafeCastOverflowedUintDowncastError(raw[4:])
	}
	if bytes.Equal(raw[:4], successorRelay.abi.Errors["UnexpectedEpoch"].ID.Bytes()[:4]) {
		return successorRelay.UnpackUnexpectedEpochError(raw[4:])
	}
	if bytes.Equal(raw[:4], successorRelay.abi.Errors["UnexpectedParentRoot"].ID.Bytes()[:4]) {
		return successorRelay.UnpackUnexpectedParentRootError(raw[4:])
	}
	return nil, errors.New("Unknown error")
}

// SuccessorRelayFactoryNotReplaced represents a FactoryNotReplaced error raised by the SuccessorRelay contract.
type SuccessorRelayFactoryNotReplaced struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error FactoryNotReplaced()
func SuccessorRelayFactoryNotReplacedErrorID() common.Hash {
	return common.HexToHash("0x4ba13fd31d990a41f4f3834057e4e428fdb04d49031315d437b01daa1543bdbb")
}

// UnpackFactoryNotReplacedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error FactoryNotReplaced()
func (successorRelay *SuccessorRelay) UnpackFactoryNotReplacedError(raw []byte) (*SuccessorRelayFactoryNotReplaced, error) {
	out := new(SuccessorRelayFactoryNotReplaced)
	if err := successorRelay.abi.UnpackIntoInterface(out, "FactoryNotReplaced", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// SuccessorRelaySafeCastOverflowedUintDowncast represents a SafeCastOverflowedUintDowncast error raised by the SuccessorRelay contract.
type SuccessorRelaySafeCastOverflowedUintDowncast struct {
	Bits  uint8
	Value *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error SafeCastOverflowedUintDowncast(uint8 bits, uint256 value)
func SuccessorRelaySafeCastOverflowedUintDowncastErrorID() common.Hash {
	return common.HexToHash("0x6dfcc6503a32754ce7a89698e18201fc5294fd4aad43edefee786f88423b1a12")
}

// UnpackSafeCastOverflowedUintDowncastError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error SafeCastOverflowedUintDowncast(uint8 bits, uint256 value)
func (successorRelay *SuccessorRelay) UnpackSafeCastOverflowedUintDowncastError(raw []byte) (*SuccessorRelaySafeCastOverflowedUintDowncast, error) {
	out := new(SuccessorRelaySafeCastOverflowedUintDowncast)
	if err := successorRelay.abi.UnpackIntoInterface(out, "SafeCastOverflowedUintDowncast", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// SuccessorRelayUnexpectedEpoch represents a UnexpectedEpoch error raised by the SuccessorRelay contract.
type SuccessorRelayUnexpectedEpoch struct {
	Epoch         uint64
	ExpectedEpoch uint64
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error UnexpectedEpoch(uint64 epoch, uint64 expectedEpoch)
func SuccessorRelayUnexpectedEpochErrorID() common.Hash {
	return common.HexToHash("0x3e481fd340804db7457b2d0e18cf2de1f9db349866f5e54b2f0b60e097708c52")
}

// UnpackUnexpectedEpochError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error UnexpectedEpoch(uint64 epoch, uint64 expectedEpoch)
func (successorRelay *SuccessorRelay) UnpackUnexpectedEpochError(raw []byte) (*SuccessorRelayUnexpectedEpoch, error) {
	out := new(SuccessorRelayUnexpectedEpoch)
	if err := successorRelay.abi.UnpackIntoInterface(out, "UnexpectedEpoch", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// SuccessorRelayUnexpectedParentRoot represents a UnexpectedParentRoot error raised by the SuccessorRelay contract.
type SuccessorRelayUnexpectedParentRoot struct {
	Epoch uint64
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error UnexpectedParentRoot(uint64 epoch)
func SuccessorRelayUnexpectedParentRootErrorID() common.Hash {
	return common.HexToHash("0x710d4eb9d73649e0a2a125255d2b472b299066b0bf5f646fcda9e716b5e8b17c")
}

// UnpackUnexpectedParentRootError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error UnexpectedParentRoot(uint64 epoch)
func (successorRelay *SuccessorRelay) UnpackUnexpectedParentRootError(raw []byte) (*SuccessorRelayUnexpectedParentRoot, error) {
	out := new(SuccessorRelayUnexpectedParentRoot)
	if err := successorRelay.abi.UnpackIntoInterface(out, "UnexpectedParentRoot", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// WithdrawalBatcherMetaData contains all meta data concerning the WithdrawalBatcher contract.
var WithdrawalBatcherMetaData = bind.MetaData{
	ABI: "[{\"inputs\":[{\"internalType\":\"contractIWithdrawalPortal\",\"name\":\"portal\",\"type\":\"address\"},{\"internalType\":\"uint32\",\"name\":\"gameType\",\"type\":\"uint32\"}],\"stateMutability\":\"nonpayable\",\"type\":\"constructor\"},{\"inputs\":[],\"name\":\"CallerIsNotBatcher\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"PaymentFailed\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"holder\",\"type\":\"address\"},{\"components\":[{\"internalType\":\"uint256\",\"name\":\"nonce\",\"type\":\"uint256\"},{\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"target\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"gasLimit\",\"type\":\"uint256\"},{\"internalType\":\"bytes\",\"name\":\"data\",\"type\":\"bytes\"}],\"internalType\":\"structIWithdrawalPortal.Withdrawal[]\",\"name\":\"withdrawals\",\"type\":\"tuple[]\"}],\"name\":\"finalize\",\"outputs\":[{\"internalType\":\"uint256[]\",\"name\":\"gasUsed\",\"type\":\"uint256[]\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"holder\",\"type\":\"address\"},{\"components\":[{\"internalType\":\"uint256\",\"name\":\"nonce\",\"type\":\"uint256\"},{\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"target\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"gasLimit\",\"type\":\"uint256\"},{\"internalType\":\"bytes\",\"name\":\"data\",\"type\":\"bytes\"}],\"internalType\":\"structIWithdrawalPortal.Withdrawal\",\"name\":\"withdrawal\",\"type\":\"tuple\"}],\"name\":\"payOrRevert\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"gameIndex\",\"type\":\"uint256\"},{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"version\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"stateRoot\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"messagePasserStorageRoot\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"latestBlockhash\",\"type\":\"bytes32\"}],\"internalType\":\"structIWithdrawalPortal.OutputRootProof\",\"name\":\"output\",\"type\":\"tuple\"},{\"components\":[{\"components\":[{\"internalType\":\"uint256\",\"name\":\"nonce\",\"type\":\"uint256\"},{\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"target\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"gasLimit\",\"type\":\"uint256\"},{\"internalType\":\"bytes\",\"name\":\"data\",\"type\":\"bytes\"}],\"internalType\":\"structIWithdrawalPortal.Withdrawal\",\"name\":\"withdrawal\",\"type\":\"tuple\"},{\"internalType\":\"bytes[]\",\"name\":\"nodes\",\"type\":\"bytes[]\"}],\"internalType\":\"structWithdrawalBatcher.Proof[]\",\"name\":\"proofs\",\"type\":\"tuple[]\"}],\"name\":\"prove\",\"outputs\":[{\"internalType\":\"uint256[]\",\"name\":\"gasUsed\",\"type\":\"uint256[]\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"},{\"internalType\":\"bytes32[]\",\"name\":\"hashes\",\"type\":\"bytes32[]\"}],\"name\":\"readStates\",\"outputs\":[{\"components\":[{\"internalType\":\"bool\",\"name\":\"isFinalized\",\"type\":\"bool\"},{\"internalType\":\"bool\",\"name\":\"hasOtherProof\",\"type\":\"bool\"},{\"internalType\":\"uint256\",\"name\":\"paymentTime\",\"type\":\"uint256\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"lastTime\",\"type\":\"uint64\"}],\"internalType\":\"structWithdrawalBatcher.Failures\",\"name\":\"failures\",\"type\":\"tuple\"}],\"internalType\":\"structWithdrawalBatcher.State[]\",\"name\":\"states\",\"type\":\"tuple[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"}]",
	ID:  "e25d5020f6ad1dfcb84676bb6d7a1cd319",
	Bin: "0x60c0346100c157601f611ba138819003918201601f19168301916001600160401b038311848410176100c55780849260409485528339810103126100c1578051906001600160a01b03821682036100c157602001519063ffffffff821682036100c15760805260a052604051611ac790816100da82396080518181816101740152818161022601528181610324015281816104d0015281816107b601528181610e280152818161123a0152818161171d0152611959015260a0518161160b0152f35b5f80fd5b634e487b7160e01b5f52604160045260245ffdfe608060405260033611610010575f80fd5b5f5f3560e01c806361488d3014610a0a5780636a2dcac9146107015780639538f17f1461048b5763f071894f14610045575f80fd5b346104885760c07ffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffc3601126104885760807fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffdc3601126104885760a43567ffffffffffffffff8111610486576100be903690600401610a51565b906100c882610be2565b90835b83811090818061047a575b15610466575a9115610439578060051b8301357fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffc1843603018112156103985783019161012a6101258480610c7a565b611177565b604051907fa14238e700000000000000000000000000000000000000000000000000000000825280600483015260208260248173ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000165afa91821561042e5789926103fe575b5081156103ec575b506103e1576101bb8380610c7a565b926020810135907fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe1813603018212156103dd570167ffffffffffffffff8135116103d957803560051b360360208201136103d95773ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000163b156103d95761028c9388916040519586927f4870496f00000000000000000000000000000000000000000000000000000000845260e0600485015260e4840190610d64565b90600435602484015260243560448401526044356064840152606435608484015260843560a48401527ffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffc8383030160c484015280358252602082016020823560051b840101926020830192865b8135811061039c5750505050509080839203818373ffffffffffffffffffffffffffffffffffffffff7f000000000000000000000000000000000000000000000000000000000000000016623567e0f19384610383575b505061036392155f146103685750610c13565b6100cb565b610373905a90610dee565b61037d8286610dfb565b52610c13565b8161038d91610b8f565b61039857865f610350565b8680fd5b929550929550926020806103c783601f1988600196030189526103c18a848901610cf4565b90610d44565b970195019101928894928d96946102f9565b8780fd5b8880fd5b506103639150610c13565b6103f69150611223565b15155f6101ac565b61042091925060203d8111610427575b6104188183610b8f565b810190610bb2565b905f6101a4565b503d61040e565b6040513d8b823e3d90fd5b6024867f4e487b710000000000000000000000000000000000000000000000000000000081526032600452fd5b8352604051806104768582610af1565b0390f35b506239fbc05a116100d6565b505b80fd5b50346104885761049a36610a82565b91906104a583610bca565b906104b36040519283610b8f565b838252601f196104c285610bca565b01855b8181106106b95750507f000000000000000000000000000000000000000000000000000000000000000073ffffffffffffffffffffffffffffffffffffffff1690855b85811015610638578060051b82013590604051917fa14238e7000000000000000000000000000000000000000000000000000000008352806004840152602083602481885afa801561042e576001938a9161061a575b50156105795750816105708287610dfb565b51525b01610508565b61058281611706565b9061058c81611223565b9073ffffffffffffffffffffffffffffffffffffffff89168b528a60205260408b20908b5260205260408a2090604051926105c684610b2a565b8b845215156020840152604083015267ffffffffffffffff604051916105eb83610b73565b54818116835260401c16602082015260608201526106098287610dfb565b526106148186610dfb565b50610573565b610632915060203d8111610427576104188183610b8f565b5f61055e565b8387604051918291602083016020845282518091526020604085019301915b818110610665575050500390f35b91935091602060a060019267ffffffffffffffff8360608951805115158552828101511515838601526040810151604086015201518281511660608501520151166080820152019401910191849392610657565b6020906040969396516106cb81610b2a565b88815288838201528860408201526040516106e581610b73565b89815289848201526060820152828287010152019491946104c5565b50346109de5760407ffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffc3601126109de5760043573ffffffffffffffffffffffffffffffffffffffff811681036109de576024359067ffffffffffffffff82116109de57816004019060c07ffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffc84360301126109de573033036109e25780319073ffffffffffffffffffffffffffffffffffffffff7f000000000000000000000000000000000000000000000000000000000000000016803b156109de575f60405180927f43ca1c500000000000000000000000000000000000000000000000000000000082526040600483015281838161081d604482018b610d64565b30602483015203925af180156109d3576109be575b5073420000000000000000000000000000000000000773ffffffffffffffffffffffffffffffffffffffff61086960248701611105565b16036109b35750506108a19060a473ffffffffffffffffffffffffffffffffffffffff61089860448601611105565b16930190611126565b9067ffffffffffffffff8211610986576040516108c86020601f19601f8601160182610b8f565b8281528460208201923685820111610486578460209586928637830101525190206024604051809481937fb1b1b20900000000000000000000000000000000000000000000000000000000835260048301525afa90811561097b57829161095c575b505b156109345780f35b807ff499da200000000000000000000000000000000000000000000000000000000060049252fd5b610975915060203d602011610427576104188183610b8f565b5f61092a565b6040513d84823e3d90fd5b6024847f4e487b710000000000000000000000000000000000000000000000000000000081526041600452fd5b91509150311061092c565b6109cb9195505f90610b8f565b5f935f610832565b6040513d5f823e3d90fd5b5f80fd5b7f36051d1a000000000000000000000000000000000000000000000000000000005f5260045ffd5b346109de57610476610a24610a1e36610a82565b91610e0f565b60405191829182610af1565b359073ffffffffffffffffffffffffffffffffffffffff821682036109de57565b9181601f840112156109de5782359167ffffffffffffffff83116109de576020808501948460051b0101116109de57565b9060407ffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffc8301126109de5760043573ffffffffffffffffffffffffffffffffffffffff811681036109de57916024359067ffffffffffffffff82116109de57610aed91600401610a51565b9091565b60206040818301928281528451809452019201905f5b818110610b145750505090565b8251845260209384019390920191600101610b07565b6080810190811067ffffffffffffffff821117610b4657604052565b7f4e487b71000000000000000000000000000000000000000000000000000000005f52604160045260245ffd5b6040810190811067ffffffffffffffff821117610b4657604052565b90601f601f19910116810190811067ffffffffffffffff821117610b4657604052565b908160209103126109de575180151581036109de5790565b67ffffffffffffffff8111610b465760051b60200190565b90610bec82610bca565b610bf96040519182610b8f565b828152601f19610c098294610bca565b0190602036910137565b7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff8114610c405760010190565b7f4e487b71000000000000000000000000000000000000000000000000000000005f52601160045260245ffd5b91908201809211610c4057565b9035907fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff41813603018212156109de570190565b90821015610cc757610cc49160051b810190610c7a565b90565b7f4e487b71000000000000000000000000000000000000000000000000000000005f52603260045260245ffd5b90357fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe1823603018112156109de57016020813591019167ffffffffffffffff82116109de5781360383136109de57565b601f8260209493601f1993818652868601375f8582860101520116010190565b9060c0610dde610cc4938035845273ffffffffffffffffffffffffffffffffffffffff610d9360208301610a30565b16602085015273ffffffffffffffffffffffffffffffffffffffff610dba60408301610a30565b166040850152606081013560608501526080810135608085015260a0810190610cf4565b9190928160a08201520191610d44565b91908203918211610c4057565b8051821015610cc75760209160051b010190565b919073ffffffffffffffffffffffffffffffffffffffff7f000000000000000000000000000000000000000000000000000000000000000016936040517f5c975abb000000000000000000000000000000000000000000000000000000008152602081600481895afa9081156109d3575f916110e6575b506110dc5792610e9583610be2565b9273ffffffffffffffffffffffffffffffffffffffff5f9216915b818110806110d0575b156110c6575a90610ece610125828588610cad565b916040517fa14238e70000000000000000000000000000000000000000000000000000000081528360048201526020816024818d5afa9081156109d3575f916110a8575b5061109357610f2083611223565b801590811561109e575b5061109357610f3a828588610cad565b303b156109de575f610f8791604051809381927f6a2dcac90000000000000000000000000000000000000000000000000000000083528a6004840152604060248401526044830190610d64565b03818330623567e0f19081611083575b506110695750335f525f60205260405f20825f52602052600167ffffffffffffffff60405f2054160167ffffffffffffffff8111610c40576110649267ffffffffffffffff60405192610fe984610b73565b168252602082019067ffffffffffffffff42168252335f525f60205260405f20905f5260205267ffffffffffffffff60405f209251167fffffffffffffffffffffffffffffffff000000000000000000000000000000006fffffffffffffffff00000000000000008454935160401b16921617179055610c13565b610eb0565b6110649250611079905a90610dee565b61037d8288610dfb565b5f61108d91610b8f565b5f610f97565b506110649150610c13565b905042105f610f2a565b6110c0915060203d8111610427576104188183610b8f565b5f610f12565b9395505050508252565b506239fbc05a11610eb9565b9350505050606090565b6110ff915060203d602011610427576104188183610b8f565b5f610e86565b3573ffffffffffffffffffffffffffffffffffffffff811681036109de5790565b9035907fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe1813603018212156109de570180359067ffffffffffffffff82116109de576020019181360383136109de57565b73ffffffffffffffffffffffffffffffffffffffff61120861119b60208401611105565b926111fa6111ab60408301611105565b9160806111bb60a0830183611126565b91909260405197889681602089019b84358d52166040890152166060870152606081013582870152013560a085015260c08085015260e0840191610d44565b03601f198101835282610b8f565b51902090565b519067ffffffffffffffff821682036109de57565b73ffffffffffffffffffffffffffffffffffffffff7f00000000000000000000000000000000000000000000000000000000000000001690604051907fbb2c727e0000000000000000000000000000000000000000000000000000000082526004820152306024820152604081604481855afa80156109d3575f915f91611673575b5067ffffffffffffffff1690811580156115ae575b61149a5773ffffffffffffffffffffffffffffffffffffffff81166040517fcf09e0d0000000000000000000000000000000000000000000000000000000008152602081600481855afa80156109d3575f9061156d575b67ffffffffffffffff915016918284118015906114db575b6114d257604051917f45884d320000000000000000000000000000000000000000000000000000000083526004830152602082602481885afa9182156109d3575f926114b1575b5081156114a1575b5061149a57604051917fbf653a5c000000000000000000000000000000000000000000000000000000008352602083600481875afa9283156109d3575f93611464575b506113ca600493602092610c6d565b93604051938480927f952b27970000000000000000000000000000000000000000000000000000000082525afa9081156109d3575f9161142e575b61140f9250610c6d565b8082111561142757505b60018101809111610c405790565b9050611419565b90506020823d60201161145c575b8161144960209383610b8f565b810103126109de5761140f915190611405565b3d915061143c565b92506020833d602011611492575b8161147f60209383610b8f565b810103126109de579151916113ca6113bb565b3d9150611472565b5050505f90565b6114ab9150611915565b5f611378565b6114cb91925060203d602011610427576104188183610b8f565b905f611370565b50505050505f90565b506040517f4fd0434c000000000000000000000000000000000000000000000000000000008152602081600481895afa80156109d3575f9061152c575b67ffffffffffffffff915016831115611329565b506020813d602011611565575b8161154660209383610b8f565b810103126109de5761156067ffffffffffffffff9161120e565b611518565b3d9150611539565b506020813d6020116115a6575b8161158760209383610b8f565b810103126109de576115a167ffffffffffffffff9161120e565b611311565b3d915061157a565b506040517fbbdc02db00000000000000000000000000000000000000000000000000000000815260208160048173ffffffffffffffffffffffffffffffffffffffff86165afa9081156109d3575f91611634575b5063ffffffff807f000000000000000000000000000000000000000000000000000000000000000016911614156112ba565b90506020813d60201161166b575b8161164f60209383610b8f565b810103126109de575163ffffffff811681036109de575f611602565b3d9150611642565b9150506040813d6040116116d2575b8161168f60409383610b8f565b810103126109de5780519073ffffffffffffffffffffffffffffffffffffffff821682036109de576116cc602067ffffffffffffffff920161120e565b906112a5565b3d9150611682565b908160209103126109de575173ffffffffffffffffffffffffffffffffffffffff811681036109de5790565b73ffffffffffffffffffffffffffffffffffffffff7f000000000000000000000000000000000000000000000000000000000000000016604051917f513747ab000000000000000000000000000000000000000000000000000000008352806004840152602083602481855afa9283156109d3575f936118e1575b50821561149a576040517fa3860f480000000000000000000000000000000000000000000000000000000081528160048201525f6024820152602081604481865afa9081156109d3575f916118c2575b5073ffffffffffffffffffffffffffffffffffffffff163014801593906117f9575b50505090565b909192507fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff8101908111610c4057604460209260405194859384927fa3860f48000000000000000000000000000000000000000000000000000000008452600484015260248301525afa9081156109d3575f91611893575b5073ffffffffffffffffffffffffffffffffffffffff163014155f80806117f3565b6118b5915060203d6020116118bb575b6118ad8183610b8f565b8101906116da565b5f611871565b503d6118a3565b6118db915060203d6020116118bb576118ad8183610b8f565b5f6117d1565b9092506020813d60201161190d575b816118fd60209383610b8f565b810103126109de5751915f611781565b3d91506118f0565b604051907f5c0cba3300000000000000000000000000000000000000000000000000000000825260208260048173ffffffffffffffffffffffffffffffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000165afa5f9281611aa6575b5061198e5750505f90565b73ffffffffffffffffffffffffffffffffffffffff1690604051907f5c0cba33000000000000000000000000000000000000000000000000000000008252602082600481865afa9182156109d3575f92611a6d575b5073ffffffffffffffffffffffffffffffffffffffff80911691161490811591611a0b575090565b60049150602090604051928380927f250e69bd0000000000000000000000000000000000000000000000000000000082525afa9081156109d3575f91611a5057501590565b611a69915060203d602011610427576104188183610b8f565b1590565b73ffffffffffffffffffffffffffffffffffffffff919250611a9e829160203d6020116118bb576118ad8183610b8f565b9291506119e3565b611ac091935060203d6020116118bb576118ad8183610b8f565b915f61198356",
}

// WithdrawalBatcher is an auto generated Go binding around an Ethereum contract.
type WithdrawalBatcher struct {
	abi abi.ABI
}

// GetABI returns the ABI associated with this contract binding.
func (c *WithdrawalBatcher) GetABI() abi.ABI {
	return c.abi
}

// NewWithdrawalBatcher creates a new instance of WithdrawalBatcher.
func NewWithdrawalBatcher() *WithdrawalBatcher {
	parsed, err := WithdrawalBatcherMetaData.ParseABI()
	if err != nil {
		panic(errors.New("invalid ABI: " + err.Error()))
	}
	return &WithdrawalBatcher{abi: *parsed}
}

// Instance creates a wrapper for a deployed contract instance at the given address.
// Use this to create the instance object passed to abigen v2 library functions Call, Transact, etc.
func (c *WithdrawalBatcher) Instance(backend bind.ContractBackend, addr common.Address) *bind.BoundContract {
	return bind.NewBoundContract(addr, c.abi, backend, backend, backend)
}

// PackConstructor is the Go binding used to pack the parameters required for
// contract deployment.
//
// Solidity: constructor(address portal, uint32 gameType) returns()
func (withdrawalBatcher *WithdrawalBatcher) PackConstructor(portal common.Address, gameType uint32) []byte {
	enc, err := withdrawalBatcher.abi.Pack("", portal, gameType)
	if err != nil {
		panic(err)
	}
	return enc
}

// PackFinalize is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x61488d30.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function finalize(address holder, (uint256,address,address,uint256,uint256,bytes)[] withdrawals) returns(uint256[] gasUsed)
func (withdrawalBatcher *WithdrawalBatcher) PackFinalize(holder common.Address, withdrawals []IWithdrawalPortalWithdrawal) []byte {
	enc, err := withdrawalBatcher.abi.Pack("finalize", holder, withdrawals)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackFinalize is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x61488d30.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function finalize(address holder, (uint256,address,address,uint256,uint256,bytes)[] withdrawals) returns(uint256[] gasUsed)
func (withdrawalBatcher *WithdrawalBatcher) TryPackFinalize(holder common.Address, withdrawals []IWithdrawalPortalWithdrawal) ([]byte, error) {
	return withdrawalBatcher.abi.Pack("finalize", holder, withdrawals)
}

// UnpackFinalize is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x61488d30.
//
// Solidity: function finalize(address holder, (uint256,address,address,uint256,uint256,bytes)[] withdrawals) returns(uint256[] gasUsed)
func (withdrawalBatcher *WithdrawalBatcher) UnpackFinalize(data []byte) ([]*big.Int, error) {
	out, err := withdrawalBatcher.abi.Unpack("finalize", data)
	if err != nil {
		return *new([]*big.Int), err
	}
	out0 := *abi.ConvertType(out[0], new([]*big.Int)).(*[]*big.Int)
	return out0, nil
}

// PackPayOrRevert is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x6a2dcac9.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function payOrRevert(address holder, (uint256,address,address,uint256,uint256,bytes) withdrawal) returns()
func (withdrawalBatcher *WithdrawalBatcher) PackPayOrRevert(holder common.Address, withdrawal IWithdrawalPortalWithdrawal) []byte {
	enc, err := withdrawalBatcher.abi.Pack("payOrRevert", holder, withdrawal)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPayOrRevert is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x6a2dcac9.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function payOrRevert(address holder, (uint256,address,address,uint256,uint256,bytes) withdrawal) returns()
func (withdrawalBatcher *WithdrawalBatcher) TryPackPayOrRevert(holder common.Address, withdrawal IWithdrawalPortalWithdrawal) ([]byte, error) {
	return withdrawalBatcher.abi.Pack("payOrRevert", holder, withdrawal)
}

// PackProve is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf071894f.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function prove(uint256 gameIndex, (bytes32,bytes32,bytes32,bytes32) output, ((uint256,address,address,uint256,uint256,bytes),bytes[])[] proofs) returns(uint256[] gasUsed)
func (withdrawalBatcher *WithdrawalBatcher) PackProve(gameIndex *big.Int, output IWithdrawalPortalOutputRootProof, proofs []WithdrawalBatcherProof) []byte {
	enc, err := withdrawalBatcher.abi.Pack("prove", gameIndex, output, proofs)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackProve is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf071894f.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function prove(uint256 gameIndex, (bytes32,bytes32,bytes32,bytes32) output, ((uint256,address,address,uint256,uint256,bytes),bytes[])[] proofs) returns(uint256[] gasUsed)
func (withdrawalBatcher *WithdrawalBatcher) TryPackProve(gameIndex *big.Int, output IWithdrawalPortalOutputRootProof, proofs []WithdrawalBatcherProof) ([]byte, error) {
	return withdrawalBatcher.abi.Pack("prove", gameIndex, output, proofs)
}

// UnpackProve is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xf071894f.
//
// Solidity: function prove(uint256 gameIndex, (bytes32,bytes32,bytes32,bytes32) output, ((uint256,address,address,uint256,uint256,bytes),bytes[])[] proofs) returns(uint256[] gasUsed)
func (withdrawalBatcher *WithdrawalBatcher) UnpackProve(data []byte) ([]*big.Int, error) {
	out, err := withdrawalBatcher.abi.Unpack("prove", data)
	if err != nil {
		return *new([]*big.Int), err
	}
	out0 := *abi.ConvertType(out[0], new([]*big.Int)).(*[]*big.Int)
	return out0, nil
}

// PackReadStates is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x9538f17f.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function readStates(address caller, bytes32[] hashes) view returns((bool,bool,uint256,(uint64,uint64))[] states)
func (withdrawalBatcher *WithdrawalBatcher) PackReadStates(caller common.Address, hashes [][32]byte) []byte {
	enc, err := withdrawalBatcher.abi.Pack("readStates", caller, hashes)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackReadStates is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x9538f17f.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function readStates(address caller, bytes32[] hashes) view returns((bool,bool,uint256,(uint64,uint64))[] states)
func (withdrawalBatcher *WithdrawalBatcher) TryPackReadStates(caller common.Address, hashes [][32]byte) ([]byte, error) {
	return withdrawalBatcher.abi.Pack("readStates", caller, hashes)
}

// UnpackReadStates is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x9538f17f.
//
// Solidity: function readStates(address caller, bytes32[] hashes) view returns((bool,bool,uint256,(uint64,uint64))[] states)
func (withdrawalBatcher *WithdrawalBatcher) UnpackReadStates(data []byte) ([]WithdrawalBatcherState, error) {
	out, err := withdrawalBatcher.abi.Unpack("readStates", data)
	if err != nil {
		return *new([]WithdrawalBatcherState), err
	}
	out0 := *abi.ConvertType(out[0], new([]WithdrawalBatcherState)).(*[]WithdrawalBatcherState)
	return out0, nil
}

// UnpackError attempts to decode the provided error data using user-defined
// error definitions.
func (withdrawalBatcher *WithdrawalBatcher) UnpackError(raw []byte) (any, error) {
	if bytes.Equal(raw[:4], withdrawalBatcher.abi.Errors["CallerIsNotBatcher"].ID.Bytes()[:4]) {
		return withdrawalBatcher.UnpackCallerIsNotBatcherError(raw[4:])
	}
	if bytes.Equal(raw[:4], withdrawalBatcher.abi.Errors["PaymentFailed"].ID.Bytes()[:4]) {
		return withdrawalBatcher.UnpackPaymentFailedError(raw[4:])
	}
	return nil, errors.New("Unknown error")
}

// WithdrawalBatcherCallerIsNotBatcher represents a CallerIsNotBatcher error raised by the WithdrawalBatcher contract.
type WithdrawalBatcherCallerIsNotBatcher struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error CallerIsNotBatcher()
func WithdrawalBatcherCallerIsNotBatcherErrorID() common.Hash {
	return common.HexToHash("0x36051d1aa7394d626dbcc2b66fee4378ad08d4220ee073c3d2f02b4d90496aa6")
}

// UnpackCallerIsNotBatcherError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error CallerIsNotBatcher()
func (withdrawalBatcher *WithdrawalBatcher) UnpackCallerIsNotBatcherError(raw []byte) (*WithdrawalBatcherCallerIsNotBatcher, error) {
	out := new(WithdrawalBatcherCallerIsNotBatcher)
	if err := withdrawalBatcher.abi.UnpackIntoInterface(out, "CallerIsNotBatcher", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// WithdrawalBatcherPaymentFailed represents a PaymentFailed error raised by the WithdrawalBatcher contract.
type WithdrawalBatcherPaymentFailed struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error PaymentFailed()
func WithdrawalBatcherPaymentFailedErrorID() common.Hash {
	return common.HexToHash("0xf499da2002a42cc0e682f3cac7e9b85f1bca52c33814755c09d207fd799b718c")
}

// UnpackPaymentFailedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error PaymentFailed()
func (withdrawalBatcher *WithdrawalBatcher) UnpackPaymentFailedError(raw []byte) (*WithdrawalBatcherPaymentFailed, error) {
	out := new(WithdrawalBatcherPaymentFailed)
	if err := withdrawalBatcher.abi.UnpackIntoInterface(out, "PaymentFailed", raw); err != nil {
		return nil, err
	}
	return out, nil
}

